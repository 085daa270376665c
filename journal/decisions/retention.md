# Keeping history while there is room

> History is evicted for room, never for age alone, and the neighborhood's goes last.

## Problem

256 MiB held about four days of the reference fleet's log, and history also expired after seven. A relay without the history makes a tablet
stale, and the stale path has most of the delivery bugs. An archive refused history that it had, on the assumption that snapshots are smaller.

## Options

| option | verdict |
|---|---|
| Only a larger budget | Row 3 below. Expiry still makes tablets stale. |
| Only no expiry, with the neighborhood last | Row 2. The small budget still evicts, and metadata per transaction rises from 43.5 to 57.0 B. |
| **Both** | Row 4. Chosen. |
| Count the active boards' history in `relay_bytes` | Not built. A tablet with a budget of 0 would lose what it serves to its crew. The host reports the store's size instead, and aged history goes once that exceeds the budget. |
| Shrink the whole budget on a filling disk | Not built. It would refuse unarchived entries, which can be last copies. Only history yields. |

200 simulated tablets for 14 days with faults, at a tenth of the traffic. The two budgets hold as many days of that log as 256 MiB and 2 GiB hold of the reference fleet's.
The new binary also has the new merge rules and the link scheduler, so the differences in bytes are not retention's alone. The simulator is deterministic, and this is one seed.

| engine | budget | `found_stale` | mean excess delay | slow links, MB a day | all links, GB |
|---|--:|--:|--:|--:|--:|
| 0.5.0 | 1.9 MB | 1,062 | 7.93% | 6.87 | 1.02 |
| New | 1.9 MB | 818 | 7.95% | 7.10 | 1.16 |
| 0.5.0 | 15.2 MB | 275 | 7.76% | 6.97 | 1.23 |
| New | 15.2 MB | 2 | 7.00% | 7.07 | 1.32 |

No run had a violation or an undelivered transaction. Fewer satellite bytes were expected, and did not come.

```sh
fleet generate --tablets 200 --tablets-per-crew 2 --boards 2000 --boards-per-tablet 60 --items-per-board 10 --transactions-per-day 8 \
    --hours 336 --faults-per-day 0.1 --reassignments-per-day 0.05 --seed 6102 --relay-budget-bytes BYTES -o long.jsonl.zst
fleet simulate long.jsonl.zst --sample-interval 16
```

## The shorter form

One state transfer has only the changed slots, so it is always served. Steps, or several transfers, are compared with the boards by their uncompressed
sizes, which is an estimate. The first version had no allowance for the rebase's round trip, and sent snapshots in place of 60 draws; it now allows 16 KiB.

A catch-up over 2.95 million entries (4,000 tablets, 248 hours, seed 6101) took 483 kB and 2.4 to 2.7 s on loopback, and raised the archive's peak by 210 MB, in three runs on a loaded machine.
0.5.0, whose prepared archive had expired nothing, took 478 kB, 2.5 to 2.7 s and 162 MB. That is about 70 B per entry of the fleet, hence the limit of 10 million entries, about 33 days.
A span of 30 days was not measured.

## Eviction

Every eviction used to recount the whole log. Trimming to the neighborhood reads only the entries that it trims. It must not raise `relay_floor`, or the later stage
would take those cuts as done, so `trimmed_cut` keeps the whole entries from being downloaded again.

Without expiry, the state of `the_state_on_day_120_is_as_large_as_on_day_20` grew from 8,685 to 27,385 bytes. Two guesses changed nothing: fewer aged checkpoints,
and removing aged known cuts. A dump showed all 120 checkpoints. They were thinned outside an event, so each restart replayed them, which expiry's save points had hidden.
The event now keeps the latest 22, so history beyond about 15 days is evicted as one part.

Three weaknesses remain:

- Eviction ends only at known cuts. A relay that had downloaded 769 MB in one meeting had no cut within them, so a budget 5% lower evicted all of it, and a commit waited 2.6 s.
  0.5.0 did the same with 201 MB, in 1.2 s. One run each.
- A join or a leave still recounts the whole log.
- A neighborhood forgets a crew after three to six days. A full relay then treats that crew's history like any other. The first test of the disk limit failed for that reason.
