# Offers in place of duplicate pushes

> In a crew, only an entry's source pushes it. The others offer it, and push on request.

**Problem.** Each tablet pushed every new entry to each peer that was not known to have it. In a crew of n, an edit travelled up to (n − 1)² times. The review of 0.7.0 found that 72% of a crew meeting's pushed entries had arrived already.

| option | verdict |
|---|---|
| Push only own entries, and announce the others | Rejected on paper. Each hop of a chain would wait for an inventory and a round of requests, which also cost more than the push. |
| The receiver of a duplicate asks for no more, as in Plumtree | Rejected on paper. Most of a meeting's entries are in its first push. |
| Peers name their other local peers, and nothing is sent for an entry from one of those | Rejected on paper. A silent link would delay the entry until that link's timeout. |
| **The same, with an offer that the receiver answers after 200 ms if it lacks the entry** | Built, in `session/announce/offers.rs`. |

The test is whether the entry *came from* a peer of the receiver, and not whether that peer stores it. Otherwise two holders could leave the push to each other.

**Measured** in the simulator, with one binary and the list of peers switched off. A duplicate is a pushed entry on a local link that the receiver has stored already.

| | `uneven`: before | after | `reference`: before | after |
|---|--:|--:|--:|--:|
| Pushed entries | 51,528 | 19,641 | 22,474 | 11,660 |
| Duplicates | 43% | 2.7% | 43% | 9.5% |
| Pushes, MB | 6.52 | 2.90 | 0.71 | 0.34 |
| All Wi-Fi traffic, MB | 82.2 | 77.6 | 16.5 | 16.1 |
| Mean delay, s | 36,473.109 | 36,473.106 | 41,663.628 | 41,663.626 |
| p99 of the delay, s | 83,624 | 83,624 | 87,163 | 87,163 |

```sh
ridgesync fleet generate --workload uneven --seed 7301 --archives 2 --hours 24 --tablets 40 --couriers 1 --final-rounds 2 -o uneven.jsonl
ridgesync fleet generate --seed 7302 --hours 24 --tablets 40 --final-rounds 2 -o reference.jsonl
```

A live crew with 500 edits of 60 characters took 487 kB instead of 660 with five tablets, and 2,156 instead of 3,188 with ten. Every edit took 3 ms, before and after. A chain of live sessions sends no offers.

**Cost.** While the direct link between two tablets is silent, an edit reaches the second through a mate 200 ms and one round trip later than before.

**Left.** The offers of a live crew still grow with the square of its size. One offer for several edits would save most of their bytes, and delay that recovery further. Sessions that are not live, and devices with over 16 other local peers, get every push as before.
