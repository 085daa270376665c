# Restricted boards

> Values are sealed as text at the node's API, and reads go through one presented view with decrypted copies. Keys regress from the authority's, so a grant is one key and nothing further is stored.

**Problem.** A contractor's tablet could join the medical board, and `grep` found patients on a tablet that had only relayed it. Filtering cannot help, since a tablet must hold its unarchived causal past whole.

All figures are from a development build at a load average of 100 to 200, one run each. Options without figures were rejected unbuilt.

## Where reads decrypt

| option | verdict |
|---|---|
| In each reader: queries, sorting, search, JSON, bindings | About ten call sites, and a forgotten one shows sealed text or ignores the grant. Each scan would pay for the cipher. |
| In the engine's state | Sessions and save points read that state, so one mistake sends plain text. |
| **A presentation on `View`, with decrypted copies** | Chosen. No query code changed, and nothing that is sent or stored can reach it. It costs memory, and the first read after a start. |

History, conflicts and the fingerprints of a closing compare slots with the log, so they need the sealed slots. They get a view that only lacks the forbidden boards, and their results are decrypted.

Writes are checked on the writer thread against the staged state. A check against the published view has a race: a grant, a board and its name can all arrive in between, and the values would be stored in plain text.

| 4 fields per item | ordinary | restricted |
|---|--:|--:|
| Commit of 100 creates, 40,000 items | 2.9 ms | 5.2 ms |
| Commit of one field | 1.8 ms | 2.0 ms |
| Query of 40,000 items | 11.9 ms | 13.0 ms |
| The first query after a start | 20 ms | 320 ms |
| Memory of that node | 50 MB | 72 MB |
| Join of 100 items | 1.5 kB | 21.7 kB |
| Join of 40,000 items | 0.23 MB, 0.7 s | 8.2 MB, 11.5 s |

**The bytes are the real cost:** 50 per value, against 1.5 for this repetitive data. Base64 adds none, since the codec learns its alphabet, but it spends its text model's time on it.
A deterministic cipher would let the codec find repeated values, but shows every relay which patients have the same status. The padding costs up to 15 bytes, and hides which short word a value is.
One nonce and tag for a whole item would save over half, but the engine merges by field.

## Retries

The guess that the engine never compares two writes' values was wrong. It does to tell a retry on a restored disk from a reused `request_id`, so with random nonces a retried draw counted twice.
History also listed an equal concurrent value as lost; it now compares the decrypted ones.

| option | verdict |
|---|---|
| A nonce from the request and the epoch's key | Needs no change of the engine, but fails if the key was rotated after the backup. |
| Ignore sealed values in the comparison | A reused id with other values would be voided, which loses an edit. |
| **A nonce from the request and the device's secret, which the engine compares** | Chosen. Copies always have one author, and no other device can test a guess against the nonce. |

## How a board is known to be restricted

**Superseded** by [a marker in the id](restricted-board-marker.md).

| option | verdict |
|---|---|
| A marker in the board id | Earlier releases draw all 40 bits at random, so any marker that leaves enough random bits is on some existing board. |
| A flag in the directory | A change of the store, of the protocol and of each recovery path. |
| **The first name is sealed** | Chosen. It already travels with snapshots and entries, and never changes. While it is missing, the first value decides, and a member refuses to write on an empty board. |

## Keys

The hash chain is **superseded** by [independent keys](concurrent-key-rotations.md).

| option | verdict |
|---|---|
| Random keys in the fleet directory | A rollback of the directory loses a key, and a grant grows with each rotation. |
| **A hash chain from the authority's key** | Chosen. Deriving a key takes up to 65,535 hashes on the operator's machine. |

A grant is encrypted to the key in the device's certificate, so no device needs a second key. The register of 0.5.0 has no public keys, and neither has headquarters for a delegate's tablets.
Those devices export their certificate once. Sending it in each device's report would avoid that step, at about 200 bytes in every changed profile of every fleet.

## Rotations

The guess was that a rotation costs its own statements. But peers compare notices in 64 buckets by hash, and send each differing bucket whole, so a rotation of 100 statements resent nearly all earlier ones.

| members | grant | next withdrawal, by hash | with buckets that the issuer picks |
|--:|--:|--:|--:|
| 10 | 1.6 kB | 2.5 kB | 2.5 kB |
| 200 | 19 kB | 26 kB | 19 kB |
| 1,000 | 115 kB by hash, 92 kB picked | 194 kB | 92 kB |

By hash the cost also grew with every rotation. One bucket for a whole command would need 5 s without an interruption at 20 kB/s, so a bucket gets 16 statements.

Statements are never dropped, and reach every device. A group of all 4,000 tablets would put 370 kB before each catch-up after a withdrawal, so a group has at most 1,000. A tree of keys would make a rotation logarithmic; it was not built.
