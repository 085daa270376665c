# A derived repair differed between holders, or was taken back

**Found by** the simulator, the test suites and an independent tester, on the first versions of [derived repairs](../../decisions/derived-repairs.md). No release had these.

**Cause.** An entry stays and spreads. A derived repair is computed again from one device's present slots, so it does neither unless a rule says so.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A task was on no board (8 of 700 campaign seeds). | A new slot of an open task was not copied to a board that had other derived repairs. | Every changed slot is copied. | `fleet campaign --seasons`, seed 112 |
| A tablet and the archive listed different conflicts at the same cut, for good. | A state transfer, or a merge of release 0.4, had left only the tablet with a slot that needs a verdict. It never published for an archive. | It publishes at an archive's cut, at an upgrade, and after 48 to 72 hours. | `answers/upgraded_archive_lacks_logged_lost_move`, and `mates_that_wait_for_a_planner_share_one_transfer_and_count_their_own_entries_once` |
| A losing copy returned as a pending task, once the task had left for an unstored board. | Without the winning board, a repair only adds minimum versions. | An open task remembers that clients have seen its join. | `safety/lost_copy_returns_after_derived_repair`, and `meetings/derived_repairs.rs` |

**Cost.** A flag and a board for each open task, and one deadline.
