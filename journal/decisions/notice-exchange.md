# The exchange of notices

> Peers compare ranges of keys in turns of limited length, and send each missing notice as soon as the lower keys are settled. Notices are not scoped to boards.

## Problem

Notices are permanent, and precede all data. 3,000 retries of 6 operations made 2.5 MB, and a single notice can exceed a window. Each meeting must store progress, whichever notices either side has, and without state about the peer.

## Options

| option | outcome |
|---|---|
| 64 buckets, each sent whole (0.6.0) | Stalls once a bucket or a frame exceeds the window. |
| A list of all hashes, or a sketch of the difference | Not built. The list takes 54 kB for 6,000 notices, and a sketch grows with the difference. Neither yields a notice before its end, so the stall only moves. |
| A position in each peer's list of notices | Not built. Each new peer would send all notices, and a restore invalidates the position. |
| Ranges of keys, split by 16, lowest first | Chosen. |

A key is a class and 60 bits of a hash. The classes are revocations, other orders, proofs of retries, and other reports. An interrupted meeting leaves the receiver with a prefix, which costs one summary for each level to skip. A turn has about 512 bytes until a notice has been sent, and then doubles, so the comparison cannot fill a window by itself.

A side whose peer has no notices sends all at once, and so do two sides whose notices each fit in 1 kB.

The side that lacks notices no longer waits for them, so its own uploads leave in the first window.

## Scoping to boards: designed, not built

A device must not show or pass on a void copy for lack of a notice that its sender had. The boards of a notice do not bound that: a move carries a void version to another board, a step makes an entry visible that the receiver already holds, and a relay passes on whole entries of any board.

An exact rule exists for one case. An archive could postpone a `Duplicates` notice past the steps on a tablet's active boards, if the notice names none of those boards, matches no slot on them, and describes no entry of the response. Every other message with data would send the postponed notices first. That leaves out gateways, tablets and snapshots. It also fails for a tablet that has the notices of an earlier restore: the new keys lie between the old ones, so the comparison itself takes several windows and must send notices to make progress. A general rule needs keys that are grouped by board, and a comparison that starts with the requester's boards.
