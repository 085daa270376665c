# Uploads, and the repairs that they cause

> Hashes for an upload's ids, and repairs coded against the upload.

## Problem

The tablets with the highest share of Yrs's bytes are those with many transactions of their own. On the uneven workload, each cost 95 B of upload and 43 B of
repairs, where a downloaded transaction costs 15 B. One reference tablet also took 334 kB in `fleet benchmark --unshaped` and 287 kB in the Yrs bench.

Bytes are from a trace of each message between real processes, on `--workload uneven --tablets 1000 --seed 1002 --slowest` unless stated.

## The tablet with two figures

I suspected a repeated first flight. **That guess was wrong:** the trace has each of its 6,412 transactions once, in 85 kB.

They cause more than 48 repair entries, so the archive defers all but the first (repair-custody.md), and they follow the transfer as 42 kB of relay data. A shaped link delivers
them after the tablet is current. An unshaped link delivers them while the tablet still decodes, and the count of bytes until current includes them or not, by a race: 285 to
334 kB. The tablet also writes about 40 repair entries of its own for the same conflicts, and uploads their 32 kB if the meeting is still open. That gave the upload of 118 kB.

## Columns

`codec_accounts`, mean of eight uneven tablets, 34.3 kB:

| column | share | what the archive has |
|---|--:|---|
| Ids and births | 39% | A slot for each, since slots are never removed |
| New values | 34% | Nothing |
| Values and stamps that moves carry | 20% | Those that nobody has overwritten since, which the tablet cannot tell |
| Boards, stamps, shapes, amounts | 7% | Nothing |

## What each change gains by itself

| tablet's own transactions | upload, kB | with slot hashes | repairs, kB | coded against the upload |
|--:|--:|--:|--:|--:|
| 36 | 4.1 | 2.7 | 2.9 | 1.2 |
| 234 | 24.7 | 17.2 | 10.7 | 3.9 |
| 458 | 45.0 | 31.3 | 19.9 | 7.8 |
| 778 | 72.5 | 51.4 | 32.4 | 12.1 |

Together they save 53 B of 135 B for each own transaction: 41 kB of the last tablet's 887 kB. Numbered ids are shorter than hashes, so the reference's uploads are unchanged.

**Slot hashes.** A prefix of the id would need no scan of the board, but ids that start with a time share their prefixes. With N hashes of k bits more than a board's size, an upload fails
with probability N / 2^k, and then costs its 300 bits for each id again, and a round trip. That puts the best k at 17 for 300 ids and 19 for 2,500. The fallback needs no message: the archive
skips the frames, and its usual request for the entries that the inventory shows fetches them. That request follows the upload, so short meetings could fail for ever. The upload after
an interrupted meeting therefore has no hashes.

I first used hashes only if the session's base included the archived cut. A small fleet's base is its older baseline, so a test found them never used there. Only a rejected base now turns them off.

**Repairs.** Each repairs a task of the upload, and repeats its id, its boards, the stamps of its moves, and its stranded values. Continuing the upload's models in the other direction would cost
no CPU time, but a queued session would hold them on the archive. Both sides read the entries again instead, and load only their tasks.

## Not built

| option | estimate | why not |
|---|---|---|
| Hashes for carried values | 13% of the remaining upload | Some are overwritten in nearly every upload, so it needs an answer. A round trip is worth 14 kB, more than it saves below about 1,500 transactions. |
| Priming the upload's text model | Not estimated | The tablet cannot prove that the archive still has any value. |
| Repairs after the slots, coded against the difference too | 0.6% of an uneven catch-up, 3% of a reference one | The receipt would be the meeting's last message again. |
| No deferral of a tablet's own repairs | For 3,700 transactions, 45 kB more until current and 100 kB less in the meeting | The time until current comes first. Deferred repairs are not coded against the upload. |
| Hashes above 8,192 entries, and for other receivers | | Those entries go as a response, which has no fallback. |
