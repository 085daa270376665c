# 2,000 catch-ups at once

## Problem

One archive of 8 cores should bring 2,000 tablets up to date at once, each on a link of its own, with a p99 of 30 s and 3 GB above idle. At 77e5730
the median was 169 s, 102 tablets did not finish, 884 connections were rejected and the archive took 5.6 GB (real-machines-0.4.md).

**The roofline.** The handshakes and an upload take 3 s, and the shortest transfer 5 s. That leaves 22 s of 8 cores, or 88 ms for each tablet. On the
test machines the tunnels take a share, and the archive gets about 6.4 cores: 70 ms. One catch-up took about 350 ms, and its profile is flat.
So no tuning of the encoder reaches the target. Either most tablets get no encoding of their own, or the encoding is five times cheaper.

## Options

| option | verdict |
|---|---|
| A cheaper encoding under load, such as the bulk frames | Not built. The p99 tablet has 268 kB, so the link allows 1.6 times the bytes. Without the dictionary and the references between boards I estimate 3 times. |
| Each board encoded once for all its 40 holders | Not built, for the same reason: a transaction's stamp and a move's values would be paid on each of its boards. |
| Each board's difference and dictionary cached | Not built. They are under a third of the time, each tablet's own entries change half of its boards' differences, and every upload changes the cut. |
| One transfer for mates, of a cut without their entries | Not built. Each repair follows those entries, so a second response with a dictionary of its own would be needed. |
| One transfer for the slots that no mate has touched, and one for each mate's rest | Not built. The rest is the busiest fifth of the slots, and a position would no longer be a range of ids. |
| **One transfer for mates that includes their entries, which each subtracts** | Built. |

### Subtracting

Fields and location keys are joined, so applying them twice changes nothing. Tallies and counters are sums, and the receiver subtracts its part of them.
For the dictionary it undoes its tallies, and takes the values of the tasks that it has moved away from its own entries. The sender needs no knowledge
of who shows what, and the codec did not change. Subtracting happens before the piece is staged, so resuming and forwarding did not change either.

In 60 random histories of three mates with many conflicts, tablets listed 125 conflicts that the archive did not and lacked 27, of 2,421. With transfers of
their own the counts were 126 and 27.

**The wrong guess** was that mates have the same boards. The first version grouped by a hash of the scope, passed its tests, and shared nothing: each mate
lacks 5% of its lead's boards. A transfer now covers the boards of any member, with those of all as its dictionary.
