# Derive repairs, and publish them on demand

> A tablet shows a repair without an entry, and writes one only when another device needs it. With 200 holders a fleet writes 1,273 repair entries, not 8,300. Repairs by gateways saved a further third, but broke a guarantee, and were undone.

## Problem

Each holder repaired a conflict on arrival. With 25 to 200 holders a conflict had 5 to 30 repairs, which were up to 92% of a log. A [backoff](repair-backoff.md) had made tasks pending for longer.
A prototype that derived repairs reached 5.0 at 200 holders. Its third rule published before a losing move took a value to an unstored board, which all holders did at once.

## Design

[The manual](../../docs/internals/merging.md#derived-repairs) has the rules. No merge rule has changed.

| Question | Choice | Rejected |
|---|---|---|
| Where is the result? | In a copy of the boards that follows the changed slots | The prototype derived every open task at each flush. |
| Who knows the peers' boards? | The session, which compares them with each view and delivers one demand | A table in the replica needs an end of session, and a roll-back loses it. |
| A start | The state has the open tasks. | A scan of all tasks |
| A departed value | The open task retains it, and counts its board among its own. | Reading it from the log, by its dot, was not built. A transfer or an eviction leaves no entry, so a shown task could turn pending. |
| Several holders in one meeting | The lowest id goes first, for 3 s at most. | A random delay also slows a holder that is alone. |

A tablet no longer takes a step back to wait for a download, and no holder writes a verdict at once. An archive still waits for another's download (`awaits_archive_repairs`), since it derives nothing.
A tablet that may show a written-off entry still takes a step back.

## What each change gained

Repairs for each conflict, with a gateway that still wrote repairs. One run each.

| Version | 100 tablets | 200 tablets |
|---|--:|--:|
| 0.7.0, from the prototype's measurements | 16.4 | 29.8 |
| Each session demands at once. | 7.5 | 10.6 |
| The same without retained values: 969 pending hours in place of 758 | 7.2 | |
| Delegates, and a wait for all open downloads | 3.4 | 4.1 |
| A snapshot publishes only its boards' tasks (1.1 of the 4.1 were for snapshots), and retractions are derived (0.2) | 2.7 | 2.6 |
| A shown join is kept under an unstored winner. | | 2.8 |

**A wrong guess:** the departed values were expected to be the part that grows. They were 0.4 repairs. The rest came from crews whose members each had a peer without one board.
The [bugs of the first versions](../bugs/0.8/derived-repair-differs-or-regresses.md) are listed apart.

## Results

```sh
ridgesync fleet generate --workload uneven --tablets 200 --boards 250 --boards-per-tablet 100 --transactions-per-day 7.5 --replica-changes-per-day 0.5 \
    --hours 72 --satellite-outage-hours 48 --seed 21 --final-no-relay --final-rounds 2 --output fleet.jsonl    # and --gateways=false
RT=1 ridgesync fleet simulate fleet.jsonl --sample-interval 16 2>&1 | grep -c '^RT'
```

A repair is one task in one entry. The report counts entries, so [a patch](derived-repairs-trace.patch) for 85ddbed1 prints them. The fleet writes a nominal 1,500 transactions a day at each size.
Each pair is 0.7.0 and this design, from one run. The rows with 50 tablets are of 0b65578e, before the last change above.

**The final design, in which a gateway writes no repair (7ef61ca8), has one run:** 200 tablets with a gateway and seed 21.

| | 0.7.0 | With the gateway's repairs | Final |
|---|--:|--:|--:|
| Repair entries, for about 860 conflicts | 8,300 | 864 | 1,273 |
| Repairs for each conflict | 29.8 | 2.8 | not counted |
| Pending hours | 3,189 | 464 | 2,109 |
| MB on all links | 692 | 238 | 241 |

The entries suggest about 4 repairs for each conflict, so **the target of 3.5 is probably missed with a gateway.** Below, the rows with a gateway are those with its repairs. The others do not depend on them.

| Tablets | Gateway | Seed | Repairs for each conflict | Pending hours | MB on all links |
|--:|---|--:|--:|--:|--:|
| 200 | yes | 21 | 29.8 → 2.8 | 3,189 → 464 | 692 → 238 |
| 200 | no | 21 | not counted → 3.4 | 4,570 → 3,257 | 361 → 224 |
| 50 | yes | 21 | 9.3 → 2.2 | 1,219 → 264 | 80 → 53 |
| 50 | no | 21 | 3.9 → 1.5 | 574 → 468 | 47 → 36 |
| 50 | yes | 77 | not counted → 2.8 | 3,254 → 794 | 101 → 64 |
| 50 | no | 77 | not counted → 2.3 | 2,582 → 2,516 | 70 → 49 |

The bytes include other changes of this release. **Without gateways the count still grows,** since crews that do not meet each publish for their own members. Two seeds do not establish the last row's margin.
Twenty real, live tablets at a gateway wrote 20 repairs for each of 500 conflicts. With its repairs, the gateway wrote one. Five such tablets now write at most two in all (`tablets_repeat_repairs`).

On real nodes with optimized debug builds, on an overloaded machine, one run each:

| Conflicts on the tablet | CPU for a flush, ms | Median commit, ms | First commit, ms | CPU for a start, ms |
|--:|--:|--:|--:|--:|
| 10 | 1.4 → 1.8 | 2.8 → 1.1 | 3.5 → 2.2 | 15 → 17 |
| 1,000 | 1.0 → 1.9 | 1.2 → 1.5 | 2.7 → 37 | 26 → 26 |
| 20,000 | 1.1 → 1.5 | 1.0 → 0.7 | 3.0 → 452 | 18 → 251 |

A flush does not grow with the open tasks. **The first commit does,** since it publishes them. So a tablet with over 512 now publishes after one to two minutes. A commit before that still pays.

## Left

- Count the final design's repairs. Then let a gateway choose one holder and ask it for the repair: it knows its tablets' boards. That would replace the stagger by id, under which an eighth of its live tablets still publish at once.
- `answers/source_holder_lists_no_lost_move` still fails. Only the slot on a move's destination can tell that it has lost, so the fix is a change of a merge rule.
- Authors still publish when their download ends, and an archive repairs each part of an upload. They are 1.5 of the 2.8. A mesh in which all are authors was not measured; the prototype did not improve it.
- A task closes when its winner leaves the stored boards and no copy remains. It then drops its retained values, so it can be pending if it returns without them.
- A rebuild from the board mirror loses the retained values, and the memory of a shown join.
- The fallback's publication has no test of its own.
