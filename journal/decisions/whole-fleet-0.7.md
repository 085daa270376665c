# The whole fleet, to its end

> 4,032 real nodes finished with faults and no violation, on the `reference` workload. The `uneven` one did not finish.

## Question

Written before the run. No run of 4,000 tablets at their real traffic with faults has reached its end ([the earlier attempts](fleet-runs-0.6.md)). They need about 1 TB of memory,
so one machine cannot answer this.

With uneven traffic, gateways, couriers, two archives, replica-set changes, a 48-hour outage and every kind of fault: is no promise violated, is everything delivered, does every live device
settle, and are at most 5,000 transactions held back? Where does the run's time go?

After three runs had stopped, and before the fourth: does the third scenario end, if its closing visits take no relay data?

## The run that finished

Every run here was made once, in compressed time, on virtual machines whose speeds differ by up to a factor of 2 and whose traffic passes through tunnels. The builds had no link-time optimization.
This one, the fourth, had `982f38c8` on 88 machines with 440 cores. Each archive had a machine of 8 cores to itself.

```sh
fleet generate --seed 7202 --gateways --archives 2 --hours 50 --couriers 10 --reassignments-per-day 0.07 --faults-per-day 0.5 \
    --satellite-outage-hours 48 --final-no-relay --final-rounds 3 --relay-budget-bytes 4194304 --output fleet.jsonl
fleet run fleet.jsonl --reorder-window-s 21600 --archive-sessions 24 ...      # 128 on the archives' shards
```

That is 4,000 tablets, 20 gateways, 20,000 boards, 2 million items, 300,000 transactions a day, and 4,148 faults of all seven kinds.

| | result | target |
|---|---|---|
| Violations | 0 in 2,177,870 board reads, with task placement checked | Met |
| Undelivered | 0, and no open join or pending task | Met |
| Settled | 3,850 of 3,850 live devices, all equal to the archive | Met |
| Peak hold-back | **13,295** on a tablet at hour 49.8. At most **5,245** were archived. | **Missed:** 5,000 |
| Transactions | 607,103 acknowledged. 43,108 were refused or not sent. | |
| On no live device | 4,320. The faults destroyed, wiped or restored a disk 720 times, and the checker found no sufficient chain of meetings for any of these. | |
| Repair entries | 70,915 for 143,525 conflicts | |
| CPU time, s: median and maximum | Tablets 8 and 145; gateways 182 and 593; the archives 1,277 and 1,390 | |
| Peak memory, MB: median and maximum | Tablets 92 and 195; gateways 612 and 1,893; archives 2,112 at most | |

**It is easier than the question.** Its traffic is that of `reference`: boards, items and crews are uneven, but camps are equal, no board is busy for a whole camp, and texts are short. Tablets had a relay budget of
4 MiB, not the default. Links worked for only two of its 50 hours, and all devices visited an archive at the end. The reorder window makes its delays no evidence.

| seconds | phase | limit |
|---|---|---|
| 0 to 515 | The 50 hours, in 251,000 sessions | The slowest camps. The machines were 19% busy at 313 s. |
| 515 to 676 | The rest of the first round of visits, of 0.8 MB each | The archives' CPU; one was 93% busy. The round began at 236 s, but the runner starts an archive's sessions in order, so it waited for the slowest camps. |
| 676 to 824 | Two more rounds | The archives' CPU, at 69 and 91% |
| 124 more | `fleet check`, on four threads of one machine | |

The longest chain of sessions had 291 s between tablets and archives, 270 s between tablets, and 117 s between tablets and gateways.

## The three runs before it

They had 128 machines with 600 cores, and `47b608aa` with the commit "Fail a fleet run whose checks were skipped, and let large runs with faults end" and the two after it.
Each had the same size and `--archives 2 --satellite-outage-hours 48 --reassignments-per-day 0.07 --final-rounds 3`.

| | 1 | 2 | 3 |
|---|---|---|---|
| Seed, workload | 7201, `uneven`, skew 0.3 | 7202, `uneven`, skew 0 | 7202, `reference` |
| Hours, couriers, faults a day | 72, 30, 0.7 | 52, 10, 0.5 | 50, 10, 0.5 |
| A tablet's relay budget | 32 MiB | 4 MiB | 4 MiB |
| Ending | `--final-relays` | The same | The same |
| `--reorder-window-s`; `--archive-sessions` on an archive, a gateway | 10,800; 128, 128 | 21,600; 96, 24 | The same |
| **Stopped** | After 11 minutes, with the gateways at hours 30 to 49 | After 16 minutes, in the first closing visits | After 12 minutes, at 589 of 3,848 direct visits |
| Transactions | 542,858 | 639,555 | 607,053 |
| Violations | 0 in 578,410 board reads | 0 in 682,028 | 0 in 655,651 |
| Repair entries | 164,628 | 239,354 | 79,182 |
| Peak hold-back | 26,832; 4,065 archived | 39,549; once 116,145 on an archive | 13,002; once 59,496 on an archive |
| Traffic | 231 GB | 241 GB | 81 GB |
| CPU time, s: tablets' median and maximum | 26; 269 | 21; 761 | 12; 80 |
| Gateways' median and maximum; the busier archive | 631; 1,536; 360 | 580; 1,842; 1,936 | 184; 717; 1,296 |
| Largest peak memory, GB: tablet, gateway, archive | 0.7, 1.0, 1.6 | 1.1, 9.4, 9.7 | 0.6, 1.8, 4.0 |

A stopped run has no final reads, so these three say nothing of delivery or convergence.

## What stands in the way

| | measurement |
|---|---|
| **The default relay budget.** Couriers bring every tablet the fleet's whole history. | An archive's log had 0.67 GB in run 3 and 2.6 to 2.8 GB in run 2. At up to 2 GiB for each tablet, that would be 2.7 to 8 TB. So no run had the default. |
| **Repairs,** in the `uneven` workload | In run 2 the archives counted 208,000 and 141,000 repairs, and their logs were four times those of run 3. The 140 visits of tablets that ended took 73 MB on average, and 177 s in the median. At that rate one round needs over an hour. |
| **A gateway in a large camp** | In run 1 the gateway of about 370 tablets, whose clock a fault had set a year ahead, advanced 3 hours in 210 s. Its four compute threads were busy with 35 sessions: 47% listed requests, 21% served responses, and 10% was `collect_fallback_boards`. It had sent 10 million entries, and received 283,000. |
| **Relay data in the closing visits** | In run 3 a visit took 20 MB, five times the tablet's relay budget. Both archives together sent about 80 MB/s, so a round would have taken about 17 minutes. The code lets a neighborhood's history exceed the budget for a minute, which probably explains it. |
| **A gateway after a fault** | The 50 hours of run 3 took 510 s. The machines were 61% busy at 140 s, and 11% at 320 s, when nearly all waited for three camps. The last had the only gateway that was restored from a backup. |

## Changes

None was timed by itself on the fleet.

| change | why |
|---|---|
| With a reorder window, a tablet overlaps the sessions of one meeting, and an archive those of gateways and couriers. | A crew's ten pairs ran one after the other, and so did all couriers at an archive. |
| Compressed time declares every link's class. | An unpaced link's measurement shows only the machine's load. Such a run therefore does not test that measurement. |
| A backup that no restore reads is not copied. | Run 1 has 2,185 backups and 668 restores. |
| A view caches its blocked snapshots. | `find_blocked_snapshots` had 24% of a stale gateway in 0.6.0. It is not among the 32 largest functions of run 1's gateway. |
| `--final-no-relay` | A first visit takes 0.8 MB, not 20. |
| The checker skips an offer that a device already shows, and finds a closed frontier in one pass. | Its flood runs on one core. Before, a check of run 1 was abandoned after 21 minutes. It now takes 22 minutes for run 1, so that gain is unknown, and 393 s for run 3. |

Wrong guesses:

- *A small relay budget makes the ending cheap.* It keeps the crews' leads from passing the history on, and does not bound what a tablet downloads.
- *More sessions at once help a gateway.* A real camp has about one crew at a time. The runner gave it 35 sessions, and each lists its needs at every change of the state.

## Left

None of these is traced, and none has a test.

- **Two of 22,914 sessions with an archive failed** in the finished run, with "a transfer repeats entries that the log lacks". The next attempt worked. One of the two tablets had no fault. `read_overlap` needs whole
  entries, so an eviction under the small relay budget is a guess at the cause.
- **The hold-back.** Unarchived entries have no bound, and pile up in the last hours of the outage. The archived ones exceeded 4,500 too. The peaks on an archive in runs 2 and 3 were probably sampled while
  it downloaded from the other, which [may hold back 131,072](../../docs/reference/guarantees.md#held-back-transactions).
- In runs 1 and 2, single sessions between two crew mates moved 722 and 885 MB, far above their relay budgets. In the finished run one tablet ended with 1.8 GB on disk, where the median had 77 MB.
- In run 2 a gateway peaked at 9.4 GB of memory.
- An independent reading found that the checker's rule for a link with `no_relay` exempts every device but an archive. So it excuses too much in a hand-written meeting on such a link between two tablets, or
  between a tablet and a courier. Generated scenarios have none.
- The same reading found that the property test of `find_closed_frontier` gives an entry at most one predecessor. Both are [corrected](restored-tests.md#others).
