# The last check of changed tests, and the mutants of 0.7.0

> One limit had been raised, and is restored. One test had lost its subject. Of 74 mutants, eight passed the tests near their code. Seven of those now fail a test.

A model that wrote none of these changes read them. Each experiment is one run unless a count is given.

## Changes from 07be8068 to d5fbc9e0

| test | change | verdict | shown by |
|---|---|---|---|
| `small_gateway_serves_stale_crew` | 368637a1 raised its limit from 40 to 60 round trips, without a record. | **Weaker. It is 40 again.** | 20 of 20 runs take 16 to 20. Release 0.6.0 fails. |
| `created_board_restarts_bundle` | fa942b08 deleted it, since it passes only in its last round trip. | Its fix had no test until [that delay was traced](../bugs/0.7/new-boards-postpone-fallback.md). | Before that, it took 40 of 40. |
| `blocked_join_fills_small_gateway` | Ten fleets must meet the same limit. | Stricter | Release 0.6.0 fails. |
| `log_mirror_keeps_space_from_checkpoint` | 20 commits instead of 1,000, and one attempt instead of four. An empty log mirror no longer excuses it, and both meetings must complete. | Stricter for the open fault. The fixed one refused the first commit, so 20 show it. A refusal only after the 20th would now be missed. | Both meetings fail. |
| The same, later | Its disk has 350 MiB instead of 320. | As strict for the log mirror, which at 320 MiB is already empty. That its author saw 1 of 13 first meetings fail there, since the reserve is held beside the checkpoint's space, now has no test. | Without the fix, 2 of 2 runs fail at 350 MiB. With it, the log mirror ends at 16 MiB, and at 0 in two passing runs at 320. |
| `history_page_lists_tie_winner_as_lost` | The set-up repeats until both edits are in one second. The check runs once. | As strict | By reading. No release has its defect, and 0.4.0 fails it by another. |
| `progress/short_round_trip`, for `links/short_round_trip` | The same fleet and ratio. Time runs ten times slower, and a reconnect does not relay. | As strict for the link's class. It no longer shows a delay of over 500 ms that CPU time causes. `a_tablet_that_stalls_during_its_claim_follows_the_mate_that_leads_meanwhile` has such a stall. | Release 0.3.0 fails with 1,043 kB against 151 kB. |
| `every_device_shows_what_the_released_binary_showed` | The mate must show the converged value of the retried item, where it had to show the retry's. | As strict: one exact value, which is the right one | By reading |
| `a_member_keeps_its_boards_in_each_order_of_the_statements_of_a_rotation` | The reversed order must be refused, and then succeed in the right order. The board is checked after each step. | As strict for clients. No member in it has a withdrawal without its grant any more, which the order of statements also excludes in meetings. | By reading. `withdrawal_without_grants_keeps_old_key` checks the status 400. |
| `retry_with_equal_stamp_keeps_task_pending` | Its body is in `support/equal_stamp_retry.py`. | The same steps | Release 0.6.0 fails. |
| `history_omits_edit_after_written_off_move` | Its body is in `support/written_off_history.py`. | The same steps | Release 0.6.0 fails. |
| `slow_retry_of_returned_snapshot_counts` | Its body is in `support/returned_snapshot.py`. | The same steps | By reading. Release 0.6.0 passes, as before. |
| `restricted_board_breaks_ties_at_random` | Its set-up is in `support/ties.py`, and has a second, unused board. | As strict | It fails, and its control passes. |
| `second_closing_in_state_transfer_keeps_board`, `upgraded_tablet_keeps_board_after_second_closing` | 2b5af80a deleted them with the fix that it undid. | Both are variants of the reopened bug, whose case is unchanged and an expected failure. A next fix needs them back. | By reading |
| `lineage/tests.rs`, `conditions.rs`, `meetings/{clocks,fallback,links}.rs` | Further assertions and tests | Stricter | By reading |
| `a_source_learns_of_a_closing_and_sends_no_further_part` | New. It compares with an open request instead of a fixed size. | It requires a whole part less. | By reading |

`audit/` and `.ci/` are unchanged.

## Cases against their originals

The syntax trees of 818 files were compared, without docstrings and imports: those of `regressions/` at 24b4a28a, and the 59 cases of its review. None is missing, and 783 are equal, among them 57 of the review's.
`history_omits_edit_after_written_off_move` changed after that comparison.

[Restored tests](restored-tests.md) and [the earlier reading](independent-reading-0.7.md) have checked the cases of write-offs, `expired_history_needs_second_round_trip`, `joined_board_on_damaged_full_disk` and `clients_work_with_release_0_4`.
Three more are in the table above. No record named an independent check of these:

| files | change | verdict | shown by |
|---|---|---|---|
| `deallocated_pages_block_checkpoint` | It commits until the holes exist. | Stricter | Release 0.6.0 fails. |
| `stalled_catch_ups_exhaust_memory`, `stalled_leader_keeps_followers`, `stalled_upload_never_times_out`, `silent_uplink_is_reported_connected` | The proxy also stalls redials, which would otherwise end the trigger. | As strict | Release 0.4.0 fails all four. |
| `damaged_run_blocks_catch_up`, `loss_marker_outlives_refill`, `damaged_entry_blocks_translation`, `rebuild_after_dropped_run_shows_empty_board` | They also remove the log mirror, which would otherwise repair the damage. | As strict | Release 0.4.0 fails the first. The others by reading. |
| `destroyed_entry_keeps_its_task_pending` | It expects the task on its source. A second scenario has entries of 0.6.0, and the former expectation. | Stricter | Release 0.5.0 fails with a pending task. |
| `later_file_system_snapshot_makes_retry_count`, `support/returned_directory.py` | They accept one outcome instead of two. | Stricter | Release 0.6.0 fails. |
| `fast_clock_in_catch_up_from_0_4` | Its body is in a support module. | The same steps | By reading |
| `support/{damage,late_reissue,meetings,provisional,proxies,runner,upgrades,volumes}.py` | New functions, and parameters whose defaults keep the former steps | As strict | By reading |

## Mutants

One build of the tests took 6 minutes on the loaded machine. So one build of 4b1b4c7a, which is not committed, had all 57 mutants that were added since 24b4a28a and the 17 that changed, and an environment variable selected one.
That does not show that each replacement in `mutants.txt` compiles alone. Each mutant ran against the tests near its code, and 66 failed one, each of which passes without a mutant.

The other eight did not run against the whole suite, so a distant test may have caught some.

| mutant | why it passed | caught now by |
|---|---|---|
| A base snapshot outlasts an eviction | The mate had both commits, and excluded the retry before the eviction. | Its test, in which the mate evicts the first commit, takes its base snapshots at another request, and provably shows the retry |
| A write discards the compressed form of its chunk | A write copies a shared chunk, and the copy has no compressed form. | `a_write_between_a_save_point_and_its_flush_outlasts_an_eviction` |
| A bundle's causal past of the own boards is outside the relay budget | The past had the same writer, whose prefix is needed anyway. | `a_tablet_without_a_relay_budget_takes_the_causal_past_of_another_writer` |
| A restored archive gets carried alerts; An archive that receives a lost alert asks for the carried ones | `Withheld` now reveals a lost alert too. It does not name acknowledgements. | `a_restored_archive_that_has_the_alerts_gets_their_carried_acknowledgements` |
| A join restarts the express of alerts | Each join preceded its session. | `a_join_in_a_live_session_brings_the_latest_alert_first` |
| A full neighborhood takes the shortest ranges of unnamed boards | No nearby test of the core had a full neighborhood. | `a_full_neighborhood_takes_an_unnamed_board_before_a_long_range_of_lower_ids` |
| **A large item is resumed once in a session** | Not established. Its test's window of 30 kB ends before anything can resume. | **Nothing.** In 16 further histories, with longer windows, a long history, an edited item or a tablet as the sender, the bytes and the outcome were equal with and without it. It also passes 73 tests of other modules on snapshots and relays. The rule may be redundant. |

*Wrong guess:* that the replay after a restart writes on an unshared chunk. That test passed with the mutant.

An archive that has lost only acknowledgements gets none of them on an uplink from a relay that it has never met: 0 of 300. The [manual's conditions](../../docs/reference/alerts.md#faults) allow that, and their author uploads them again.
