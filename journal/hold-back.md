# Bounding hold-back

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

## Left

- The rule is a trade: a courier that stores X and Y does not carry a large backlog on X from a peer that lacks Y.
- An archive that refills from another gets entries grouped by writer, and holds them back until the response ends
  (19,054 in one run). Sending them in the order of a walk would bound that.
