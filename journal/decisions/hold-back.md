# Bounding hold-back

> The sender withholds a backlog that the receiver could only hold back.

## Problem

Tablets held back 6,388 transactions in a fleet of 400, and up to 23,065 in one of 4,000. The limit is 5,000. Of the
peak of 6,802 below, 6,189 were trimmed, 318 whole and archived, and 295 unarchived. A peer fresh from the satellite covers
most of another crew's boards but not all. That crew cannot advance, and takes the rest as its neighborhood.

## Options

`reference_scenario.py --incidents 2 --hours 48 --window-s 30`, simulated. The lower bound of the mean delay is 17.58 h.
Only the rows within a pair compare: between the pairs, a crew's satellite download became one response.

| rule | peak | mean delay | traffic | CPU |
|---|--:|--:|--:|--:|
| None | 6,802 | 18.09 h | 3.59 GB | 1,373 s |
| The requester takes no archived relay data above its visible cut from a peer whose inventory is 2,048 dots ahead | 4,691 | 18.13 h | 3.23 GB | 933 s |
| The same, decided by the sender, since a leader advances after its inventory (54d65aa) | 1,128 | 17.91 h | 2.90 GB | 527 s |
| **The sender counts entries on the peer's active boards, and above 3,000 withholds only those boards** | 3,319 | 17.92 h | 2.96 GB | 571 s |

The third row has the best figures and is wrong. The audit showed that a courier ten minutes behind the fleet no longer
carried boards that it does not store, where nothing could be held back. The fleet checker missed it, because closing
visits to the archive deliver everything.

Refusing entries at the receiver was not built: it would download them again in every round. Unarchived entries are
never withheld, since the copy may be the only one.

## Archives

On real processes at full size, each archive held back about 22,000 transactions (22,249 on 1,000 machines, a93fadc).
Archived entries were sent grouped by writer, which compresses best. A tablet only relays those, but an archive must show
them, and each waits for writers later in the response.

An archive now gets all entries in stamp order, which is a causal order (b2d0ec6). A selection longer than a batch of
4 MiB is first divided into periods of stamps, so the sender never sorts more than one batch of bodies (8e1b7c4).

| | By writer | By stamp |
|---|--:|--:|
| An archive's peak, 4,000 tablets on 102 machines | 21,794 | 1,451 |
| Refilling an empty archive with 963,000 entries | 41 s | 99 s |

These are single runs, and their histories were not kept. The slower refill was accepted because it is rare.

The division had a defect, which the audit found: an entry that was evicted after the request belonged to no period, but
stayed in the selection, so the response never ended properly (b5e292a).

## A join in the middle of a catch-up

The same run still had 12,571 on a tablet. A board that is joining becomes active as soon as the visible cut reaches its
snapshot. If that happened after the first step of a long catch-up, all later steps lacked the new board, and were held
back. A join now waits until the catch-up ends, or has delivered nothing for 30 s (d31bdb9).

At b5e292a the same scenario on 102 machines peaked at 4,732 on one tablet, 3,606 on the next, and 859 on an archive. The worst tablet
got 3,698 in one Wi-Fi session and 1,000 in the next, just before its satellite session released them all. At 272a4e1, 1,000 machines
peaked at 3,764, and at 484 on an archive.

The lossy run without faults at 272a4e1 missed the target: one tablet had 661, 5,522 and 295 in three samples 2.4 s apart. Its satellite
pass had been cut a second before the peak, and it had no other meeting until after the third sample. So what released the entries had
already reached it, and the sample probably fell between storing and applying them. That is not verified. The same run at b5e292a peaked at 2,988.

## A lower limit

`fleet generate --tablets 400 --hours 72 --window-s 10`, simulated once each:

| engine | peak | mean delay above the bound |
|---|--:|--:|
| b5e292a | 5,080 | 19.0% |
| 272a4e1 | 4,476 | 17.2% |
| The same core with `MAX_BACKLOG_COUNT` 2,000 | 3,763 | 17.3% |

So 2,000 gives margin at almost no cost here. It is not adopted yet: its effect on delay at full size is unmeasured, and
docs/guarantees.md promises 3,000.

## Left

- The rule is a trade: a courier that stores X and Y does not carry a large backlog on X from a peer that lacks Y.
- The limit of 3,000 applies to each sender, and not to unarchived entries. So 5,000 is a measured result and not a bound.

## Why unarchived transactions have no bound

This holds for any format. Tablet T stores boards A and B, and its mate M only A. M has shown a transaction on A that follows an archived one on B, which neither has. M commits n
transactions on A, meets T, and is destroyed. T then meets an archive. *Saved* requires that T has stored all n, since that is the only chain. *Causal* forbids T to show any
before the archive. So T holds back n transactions, and n is limited only by M's writes. A fixed limit would have to break one of the two promises. None of them waits for an item that T
does not store. The bugs of the archived limit are in [hold-back-exceeds-limit](../bugs/0.7/hold-back-exceeds-limit.md).
