# Tests that had lost their subject

> Each weakened case was run with its original defect put back. Two passed with it, and now fail. One open bug had been hidden.

Two landings listed [weaker](landing-0.7.md#tests-that-became-weaker) and [doubtful](landing-0.7-speed.md#tests-that-became-weaker) tests, all from reading.
To decide by experiment, one build of 961f44fe, which is not committed, selected a defect by an environment variable and logged each restored value.

## Write-offs

Each case passes on that build without a defect. Each row is one run.

| case | defect put back | result |
|---|---|---|
| `substitute_beats_late_edit` | `collect_versions` keeps the substitutes | Fails: `low` instead of `high`. Only its control accepts either board. |
| `late_edit_replaces_written_off_value` | `has_substituted_copy` is false | Fails: the late field is absent |
| `move_revives_substitute_after_reissue` | The mark does not start a comparison with the log | Fails: the reissued values are gone |
| `substitute_waits_for_other_write_off` | `PartialWithWriteOffs` counts as `Partial` | Fails: the task is pending |
| `write_off_starts_endless_repairs` | No address above the value's arrival, and no delay after an ineffective repair | Fails: 99,905 repairs in 10 s. Either half of the fix alone makes it pass. |
| `unarchived_move_shows_written_off_value` | A move keeps its copies of written-off versions | Fails. It accepts a pending task only without any value, where that of 0.6.0 required the wrong value. |
| `damaged_run_keeps_task_pending` | A restoration waits for the whole log | **Passed**, and restored nothing. With a field that only the lost entry has set, it fails. |
| `late_edit_replaces_substitute_of_tablet` | A tablet does not compare a complete task with its log | **Passed.** With entries of 0.6.0 and a gap in the logs, it fails. |

The last case needed both conditions. My first guesses were a late edit of `truck`, entries of 0.6.0, and tablets without history. All passed with the defect: a tablet with a whole log
excludes the lost version, so an ordinary merge replaces the substitute, and one without history wrote none.

## A relay that evicts history

`expired_history_needs_second_round_trip` ran a seed in which relays dropped history by age, which they no longer do. That seed is now `relay_keeps_history_past_retention`.

| trigger | result |
|---|---|
| The seed, with relay budgets of 0 to 40 kB | Nothing is undelivered, since the checker expects less of a small relay. |
| Real nodes, with a relay that has no board | One round trip, unless unarchived entries fill the whole budget: it is a gateway, and keeps the board. |
| **A relay with a board of its own, where unarchived entries displace the history** | Two round trips in 20 of 20 runs, and on 0.6.0, although the 10 kB board would fit 15 times. |

So [that bug](../bugs/sessions.md#expired-history-takes-a-second-round-trip) is open, and the case is an expected failure again. No further fix was tried.

## The crew's download at a short round trip

`links/short_round_trip` of the outside suite has [two causes of chance](../bugs/checks.md#ci-overloads-link-cases). Its copy, `progress/short_round_trip`, has the same fleet and the same limit of 1.5.

| version | at a load of 100 to 260 on 32 cores | with random pauses of the tablets of up to 1.2 s |
|---|---|---|
| The reconnect does not relay, so it does not matter which dial takes the connection | 19 of 20 pass. One took 348 kB instead of 168 kB. | 1 of 6 pass |
| **The same, with the nodes' monotonic clocks and the link ten times slower** | 50 of 50 pass | 6 of 6 pass |

The nodes measure the same round trips and rates, and the 500 ms after which a second tablet leads are 5 s of real time. Release 0.3.0 fails the copy with 1,035 kB against 151 kB.
I rejected the minimum of several measurements, which would hide an intermittent fault. The copy takes about a minute, mostly idle.
One of its 100 measurements was 228 kB, which is within the limit. That was not traced: the 60 with a trace were all below 180 kB.

## Others

| test | now |
|---|---|
| The audit's pending tasks | A damaged archive is exempt only until the fleet has converged, and is then read again. Under load the exemption stays: damage is found at any later time, and no status shows a gap in the log. `has_births` stays out, since an upgraded archive expires the tasks of any release. |
| `joined_board_on_damaged_full_disk` | It draws until one draw is refused, after 58 in one run, and each acknowledged draw must survive a kill. |
| `clients_work_with_release_0_4` | A write with an unknown query key must be refused without effect. |
| `data-directory-protection` of the audit | It also damages each copy of the identity alone, which a start must restore. |
| The checker's rule for `no_relay` | Only a dialer is excused, and only from relay data. With `no_relay` on every link of 100 tiny scenarios, 40 of them relays-only, nothing was undelivered or late. |
| The property test of `find_closed_frontier` | Up to three certain or possible predecessors, any start, and 10,000 cases. |
