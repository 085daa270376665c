# The checker expected deliveries that a relay could not make

**How it showed.** Four seeds of `fleet campaign --relays-only` failed on 0.7.0. Each was traced at `b1624f98`, with every message, delivery and state beside the checker's
own estimate. The engine kept its promises in all four. The checker's estimate of what *must* arrive had three faults.

| seed | reported | what happened |
|---|---|---|
| 270101255 | Convergent, and 8 undelivered | The four boards took 112,327 B, and the courier may cache 90,000. The checker estimated 88,851, so it took one round trip for enough. The tablet was waiting for the fourth board, and lacked the archive's last four repairs. Its task was right for the entries that it showed. |
| 270100765 | 15 undelivered | The same: 116,971 B, estimated as 84,669. The tablet had got two of them, while the gateway also carried another tablet's fallback bundle. |
| 270100827 | Saved | A restored archive asked for 1,084 entries, and the courier's budget held about 350. It was full in each of four round trips. The checker counted only the last author's answer of 60 entries against that budget. |
| 770039 | Saved | An injected fault damaged the gateway's copy. Its author then met the gateway, which the checker took for a new copy. The gateway first read the entry when the restored archive asked for it, after the author was destroyed. |

**Causes and fixes.**

1. *The size of boards.* The estimate omitted the values that a move carries, the names and stamps in a forwarding record, and the dots of stamps. It was meant as an upper bound, and was
   below the archive's bytes in 56 of 60 seeds, by up to 34%. `estimate_stored_board` now counts them: 1.03 to 1.18 times the real size, without one outlier, in the 23 of those seeds with over 20 kB.
   It is 1.00 in seed 270100765, and 1.39 in the scripted test, whose moves have no conflicts.
   The estimate of a meeting's bytes is unchanged.
2. *Room for a refill.* A relay keeps as much of each answer as fits. So every requested entry that the archive lacks now counts against its room.
3. *Undetected damage.* The simulator records when a damaged entry leaves the store. Until then, no offer makes the device a source of it.

Each fix removes only a premise that was false: no limit, workload or seed has changed. With them the four histories of `b1624f98` pass. Without the first, the first two fail again.
Seed 270100827 passes with either of the first two, since the larger boards also leave its courier no room; its cause is the second.

**Rejected.** Giving the checker the engine's measured sizes would be exact, but a growth of slots would then excuse itself, and `fleet run` has no such figure.

**Left in the engine.** Slots are a fifth larger than the checker assumed, and a gateway with room for three of four boards needs many round trips: in 270100765 it dropped and fetched its cache twice.
The guarantees allow that ("more take further round trips").

**Tests.** `a_round_trip_is_due_only_through_a_relay_that_has_room_for_the_boards`, `a_refill_is_due_only_if_the_relay_has_room_for_all_that_the_archive_requests` and
`an_offer_restores_a_damaged_entry_only_after_the_relay_has_found_the_damage`. The old checker reports 300 undelivered pairs in the first. The others also have the case in which the delivery is still due.
