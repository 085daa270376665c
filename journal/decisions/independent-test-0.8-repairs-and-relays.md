# Independent test of 0.8: derived repairs, and relaying by demand

> Six finds on real nodes. Five are fixed, and the allowance can still be exceeded. No run lost an acknowledged transaction, showed part of one, or broke the order of transactions.

The tester wrote neither mechanism. The runs used a release build of 2e0daf5c, and debug builds from ab6c6ba2 up to the last fix, "Let gateways write no repair again".

## Finds

Each case has a control that passes. Release 0.7.0 passes each trigger but R2's, since it has no allowance.

| id | promise | trigger and cause | case | state |
|---|---|---|---|---|
| R1 | One pass in a small fleet | A new or long absent relay spent its allowance on the backlog, and then took no new entry. | `old_history_exhausts_relay_allowance`, `absent_relay_omits_backlog` | Fixed, 20 of 20 each |
| R2 | The allowance bounds a tablet's bytes | Only an estimate of 512 B an entry limited a demand: 120 MB in one meeting. | `demand_exceeds_relay_allowance` | **Open**, see below |
| R3 | One pass in a small fleet | A tablet that joined at a stale crew mate took four days' entries for one day's, and the fleet for large. | `stale_join_makes_small_fleet_large` | Fixed, 5 of 5 |
| R4 | A demand that fits is served | Demands stopped at rank 3. The sixth tablet of a live chain waited 36 hours, and 0.1 s in 0.7.0. | `distant_demand_waits_on_live_chain` | Fixed, 5 of 5 |
| D1 | What was shown stays shown | A losing copy returned as a pending task once the winner had left for an unstored board. | `lost_copy_returns_after_derived_repair` | Fixed, 20 of 20 |
| D2 | Relayed data creates no dependency | A gateway's repair followed its whole cache, and so did its tablets' later edits. | `gateway_repair_blocks_unrelated_edit` | Fixed, 20 of 20 |

R3 and R4 each commit over 30,000 transactions, and the machine had no time for 20 runs.

**R2.** The fix cancels the response, but keeps what is in flight: 31 to 68 MB on loopback, in place of 16 MiB. The case's first limit, 48 MiB, failed in 11 of 20 runs.
It now has the limit of its rank, 16 MiB, plus 1 MiB, and fails in 20 of 20. The likely fix is to put the available bytes into the `byte_limit` of `request_neighborhood`.

**D2** first showed as `--relays-only` seed 483053, and was taken for a fault of the checker. A change of the recorder hid it, and is reverted.

## Runs

| run | faults | checks | result |
|---|---|---|---|
| 14 live meshes of 10 nodes for 25 s, each with about 500 commits and 3,400 recorded reads | 20 to 30 kills and pauses each | Saved, Atomic, Causal by transaction and by field, convergence, no task twice, an event for each changed board | All pass. One ran after the last fix. |
| About 540 random schedules of 7 or 8 nodes, with 2 to 8 contended tasks. Some had a gateway, restricted boards or no archive. | Cuts, kills, joins, leaves, bundles, restores, compaction, clock jumps, an upgrade from 0.7.0 | The same, and the final values by an oracle, preconditions, equal reads across a restart, and that no removed task returns | D1 in 13. Ten ran after the last fix, and pass. |
| 115 trials on chains of 2 to 4 tablets in a large fleet | Restarts, uplinks, clocks off by 55 hours | Delivery in one pass after the demand | All pass. |
| 30 combinations of a delegate and a peer | A paused delegate | The peer gets the repair | All do, within 3.1 s. |
| History, item tags, locations, queries, conflicts and their acceptance with open tasks | A restart | The same answers as 0.7.0 | Equal, apart from ids and times |
| An export, a meeting and a leave with an open task | A full disk | The peer gets the repair | Passes. The reserve still had room. |

The schedules also had three checks that are stricter than the promises. They failed in about 50:

- A peer with fewer boards differs after a meeting (41). The six that were repeated on 0.7.0 fail there too. The final states agree.
- One pair with equal boards differs after a meeting, and one restored tablet differs from its backup. Both do so on 0.7.0 too.
- Tablets with equal boards and transactions list different conflicts after a meeting (8). Of the six that were repeated, three do so only on 0.8. In two of those, the same lost move is listed under another board.
  That is an [open bug of 0.8](../bugs/0.8/derived-conflicts-depend-on-arrival-order.md). The three that also fail on 0.7.0 are **not traced**.

## Changed tests

Both lists, of [repairs](changed-tests-0.8-repairs.md) and of [relays](changed-tests-0.8-relay.md), were compared with the commits of the two mechanisms since b1624f98. Neither changes the model test, the audit or a checker's limit.

| change | verdict |
|---|---|
| The fixture of the alerts, and `camp_edits_wait_for_unstored_archived_entry` | As strict, and stricter |
| `tablets_repeat_repairs` | As strict. **It does not show that the count is bounded:** its five tablets each have their own one of eight publication times. With 30 tablets one run wrote 5.6 repairs for each conflict, against its limit of 2. |
| `a_conflict_waits_for_no_download`, and the two deleted tests and two deleted mutants of that wait | The mechanism is gone, and the outcome for users is asserted. |
| `a_tablet_writes_no_repair_that_the_rest_of_its_download_has` | The same outcome. It no longer depends on the download. |
| `a_repair_that_precedes_a_second_request_is_archived_in_the_same_meeting` | The same assertion, with a setting that restores the trigger |
| `a_task_is_not_withheld_for_a_value_that_is_written_off` | The same assertion. No test writes off a value of a task that is still open. |
| `a_snapshot_with_a_lost_version_is_not_shown_after_its_notice` | **Not shown to be as strict.** Its first assertion holds only with the added publication, so it may test the wait for that entry and not the notice. It needs a snapshot that really has the lost version. |
| Unlisted | Two mutants follow renamed code, and two helpers became public. `a_gateway_publishes_the_repair_for_its_tablets`, new in 0.8, was replaced with its mechanism. None weakens a test of 0.7.0. |

## Not tested

Write-offs and void copies with open tasks, live queries, attachments in retained values, a disk without its reserve, expired demands, and the fallback in a large fleet beyond one join.
Older cases whose trigger is a tablet's repair entry may now pass without it.
