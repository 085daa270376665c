# Changed tests of 0.8: derived repairs

These need an independent check. [The decision](derived-repairs.md) has the mechanism.

| test | change | reason |
|---|---|---|
| `progress/tablets_repeat_repairs` | It also counts and awaits the gateway's repairs, and is no longer an expected failure. The limit is the same. | A gateway wrote repairs for a while. It writes none now, so the sum is that of the tablets. |
| `meetings/repairs.rs`: `a_tablet_writes_no_repair_that_the_rest_of_its_download_has` | In the middle of the download it expects the edit to be shown, and no longer to be held back. | No step is taken back. It still expects no repair. |
| `a_conflict_waits_for_one_download_only`, now `a_conflict_waits_for_no_download` | The edit is shown while both downloads are open, and without an entry. | The same |
| `a_step_that_an_entry_from_another_peer_has_released_is_not_taken_back_again`, `a_roll_back_ends_the_wait_for_a_download` | Deleted | They tested the end of that wait. The test above has their outcome. |
| `a_repair_that_precedes_a_second_request_is_archived_in_the_same_meeting` | The tablet has no holder's delay. The assertion is the same. | Its trigger is an entry that the tablet writes after its first download. |
| `meetings/write_offs.rs`: `a_task_is_not_withheld_for_a_value_that_is_written_off` | The tablet publishes its repair at once. | That entry is the archive's evidence for the write-off. |
| `a_snapshot_with_a_lost_version_is_not_shown_after_its_notice` | The reader publishes its repair before the snapshot, as a session now makes it. | **The test is weaker than its name, also on 0.7.0:** the reader has excluded the lost version by then, and the joiner probably waits only for the repair's entry. |
| Mutants "A step that needs a repair waits for the rest of its download" and "Only one step is taken back" | Deleted with their rule | |
