# An independent reading of the arguments for limits

> Three arguments hold, each under a named promise. The others do not cover their cases, which stay open bugs. One case had been overwritten, and is restored.

A failing case becomes a stated limit only with a proof that holds for any format. A model that wrote none of these arguments checked them. It accepted a promise of release 0.6.0 as a premise, but not a property of
today's format. The experiments ran on real nodes of c9b14ff5, once each unless a count is given.

| argument | verdict | premise |
|---|---|---|
| [Unarchived transactions have no hold-back bound](hold-back.md#why-unarchived-transactions-have-no-bound) | Holds | Saved and Causal |
| [`unstored_board_keeps_outdated_name`](../bugs/0.7/listings-that-wait-for-other-data.md) | Holds | R14 |
| [`uplink_omits_unknown_board`](delivery-limits.md#a-board-that-the-relay-has-not-heard-of) | Holds | R13 as worded |
| [`source_holder_lists_no_lost_move`](../bugs/0.7/source-holder-lists-no-lost-move.md) | Does not hold | |
| [`join_overtaken_by_catch_ups`](delivery-limits.md#a-join-that-another-path-overtakes) | Does not hold for the case. It holds for another history. | R3 and R14 |
| [`edit_waits_for_unstored_board`](delivery-limits.md#an-unarchived-past-on-another-board) | Does not hold for the case | |
| [`crew_mate_lacks_unchanged_board`](delivery-limits.md#still-open) | Does not hold for the case | |
| [The two mirror images of lineages](replaced-lineages.md#cost) | Each holds only with one more reboot than it states | |

## Those that hold

**Hold-back.** A format can merge the n transactions into one difference, but T still holds their effects unshown, and n creates take space in proportion to n. With n = 6,000, T held back 6,001 and showed none.
After its meeting with the archive, both showed all. The proof excuses no archived transaction, and no wait for a board that the tablet does not store.

**An outdated name.** The case demands the bytes that R14 forbids. The proof covers only `"relay":false` without `names`. That option brings no closing: after a sync with it, the tablet still listed a closed board as open, as I28 allows.

**An unknown board.** The relay's download is the same whichever tablet it meets next, and that tablet has no data from which to decode a shorter one. R13 forbids the case's download: the link is declared metered, the neighborhood
is empty, and the entry is archived. The premise that the argument names, no download of the *whole* history, is too weak for the case, since an allowance of a few kilobytes would pass it.

## Those that do not

**A lost move.** The entry records a failed attempt, and offers no proof. The dispatcher has both departures whole, the entry names two designs that are left, and release 0.5.0 passes the case.

**An overtaken join.** The argument takes "the leader downloads only the first slice" from R14. That is a property of the format: `"relay":false` already downloads an unarchived transaction whole.
A format that never trims a transaction on the requester's own boards passes the case. When the leader got each T before the archive did, today's code completed the join.

The limit is real in another history. After the courier has left, U writes only the joined board and is archived. T writes the crew's board and follows U. R14 gives the leader nothing of U, R3 makes the joiner show T, and Causal
then forbids the board without U. With such a U, the join stayed open for 30 days although the leader had each T whole. A case with that history could be a stated limit.

**An unarchived past.** That the large entry must reach the tablet or an archive first holds under G11. That it cannot pass the relay is false: `large_past_passes_small_relay` carries it in parts.
Capacity does not exclude the case's two round trips either. The entry has 37,500 random bytes, and two loads of the relay have 40,000.

**A mate without the other board.** The mate needs the boards of the transactions in its snapshot's causal past, which are all boards only in the worst case. In the case they are two. A snapshot that lists the last dot on each
board of its past would pass, also on an uplink. Its cost in a large fleet was not measured.

**Lineages.** Two histories are mirror images only if no start or commit can tell their boots apart.

| history | the mirror image needs | without that reboot | case |
|---|---|---|---|
| Rolled back, repeated, rolled forward | A reboot between the snapshot and the first commit | The retry can name the boot in which its snapshot was taken, as the entry's last section says. | `safety/rolled_forward_snapshot_makes_retry_count` |
| The backup has the first commit, and the returned directory retries with a slow clock | A reboot between the directory's last start and the backup's commit | The token names that last start. A notice that names it too proves that any later start of the directory follows the backup's commit. | `safety/slow_retry_of_returned_snapshot_counts` |

Neither case has that reboot, so both were open bugs ([the second is since fixed](replaced-lineages.md#second-version)), although the manual said that the devices lack the information. Each failed 10 of 10 runs, and its control passed 10 of 10.
Both pass on deee3629. Release 0.6.0 passes the second, so that one is a regression. The first has only right clocks.

## Changed tests

All changes of existing tests from deee3629 to 07be8068 were read. No Rust test was run.

| test | weaker how | now |
|---|---|---|
| `progress/files_never_refill_restored_archive` | 80f45a3b overwrote it with an unrelated case about attachments, so its own bug lost this test. | Restored, and passed 10 of 10. The other case is `files_never_return_attachment_to_archive`. |
| The command line's two tests of `attachment add` | They pass `--field`, so nothing checked the default name. | `answers/attachment_replaces_file_with_same_name` checks it. |
| `a_reboot_ends_a_lineage_that_no_restore_has_begun` | It is replaced by a test of the opposite rule. | The history that it protected is the first lineage case above. |
| `check_exclusion` in `base_snapshots.rs`, for three tests | The mate now holds only the retry across the interruption, where it held both copies and its own edit. One assertion is added. | Unchanged |
| `a_base_snapshot_outlasts_the_eviction_of_the_entries_after_it` | Its text is unchanged. But since 3da34b20 its mate can exclude the retry on arrival, before the eviction that it tests. | It had lost its subject, and [has it back](changed-tests-0.7.md#mutants). |

These have another workload, and are as strict:

| test | change |
|---|---|
| `notices_longer_than_a_window_resume_after_restarts` | Its requests also write the tablet's board, and the seed of its item ids is the clock's start instead of 1. The former workload is in `postponed_notices_longer_than_a_window_resume_after_restarts`, with the same windows. |
| `expired_history_needs_second_round_trip` | Its seed is now `relay_keeps_history_past_retention`. |
| `damaged_run_keeps_task_pending`, `joined_board_on_damaged_full_disk`, `late_edit_replaces_substitute_of_tablet` | One more field, draws until a refusal, and two more scenarios |
| Two tests of replies in `bundles.rs` | They count the entries of the addressed reply instead of any export. |
| `an_untranslated_edit_of_two_merged_tasks_shows_on_the_task_that_translation_chooses` | Its upgraded author's edit has a dot, as a replica's has. An edit without one now makes the id pending. |
| `random_histories.rs` | Its expected fields omit the engine's own markers, which no item shows. |
