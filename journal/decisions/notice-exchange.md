# The exchange of notices

> Peers compare ranges of keys in turns of limited length, and send each missing notice as soon as the lower keys are settled. The notices of other boards follow a tablet's own edits.

## Problem

Notices are permanent, and precede all data. 3,000 retries of 6 operations made 2.5 MB, and a single notice can exceed a window. Each meeting must store progress, whichever notices either side has, and without state about the peer.

## Options

| option | outcome |
|---|---|
| 64 buckets, each sent whole (0.6.0) | Stalls once a bucket or a frame exceeds the window. |
| A list of all hashes, or a sketch of the difference | Not built. The list takes 54 kB for 6,000 notices, and a sketch grows with the difference. Neither yields a notice before its end, so the stall only moves. |
| A position in each peer's list of notices | Not built. Each new peer would send all notices, and a restore invalidates the position. |
| Ranges of keys, split by 16, lowest first | Chosen. |

A key is a class and 60 bits of a hash. The classes are revocations, write-offs and grants, withdrawals, proofs of retries, and other reports. An interrupted meeting leaves the receiver with a prefix, which costs one summary for each level to skip. A turn has about 512 bytes until a notice has been sent, and then doubles, so the comparison cannot fill a window by itself.

A side whose peer has no notices sends all at once, and so do two sides whose notices each fit in 1 kB.

The side that lacks notices no longer waits for them, so its own uploads leave in the first window.

## Postponing the notices of other boards

A device must not show or pass on a void copy for lack of a notice that its sender had. The boards of a notice do not bound that: a move carries a void version to another board, a step makes an entry visible that the receiver already holds, and a relay passes on whole entries of any board.

| option | outcome |
|---|---|
| Store a notice only on the holders of its boards | Rejected on paper. A snapshot names the copies that it excludes on any board, and each relay would need the notices of all that it carries. |
| Keys that are grouped by board | Rejected on paper. A move makes a notice concern a board that only the sender can name, so the two sides would compare different sets. |
| Attach the notices to each frame that needs them | Not built. Every source of frames would need it, and the sender would not know which the peer has. |
| **Compare all keys first, and postpone only the contents** | Chosen. |

Only the first response on the requester's active boards overtakes them. Before it is planned, the sender sends the notices of each request that has a slice on those boards, writes an item that has a slot or an operation there, or concerns an unarchived
entry. Tablets and archives use the same rule. Every other response, every push and `Synced` follow all notices, so joins, relay data and a complete meeting are as before.

With keys that are hashes, the notices of a second restore lie between those of the first, and the comparison alone fills windows. The highest 8 bits of the key are therefore a hash of the retry's writer.
Where keys still interleave, the comparison stores no progress, so the sender stops postponing after 1.5 kB of its own turns.

A tablet's `Synced` waits for the archive's, so a tablet that leaves its download to a leader would wait for good. The sender ends the postponement 2 s after an inventory without a request.
