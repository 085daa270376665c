# Tests changed with the freeze of format 7

| test | change | reason |
|---|---|---|
| `a_row_of_format_6_bounds_every_register_of_every_task_with_its_id` | Moved from `items/stamp_bounds.rs` to `legacy/tests.rs`, with the same registers and assertion | It decoded with the thread-local flag, which `store7::StampBounds<6>` replaces. |
| `released_formats.rs` | Each test also runs on the fixture of format 7. `has_format_6` became `predates_format_6`. | Format 7 has the same expectations as format 6. |
| `safety/interrupted_upgrade_keeps_everything` | It requires `store format version 8,` in the refusal of the earlier release, and also starts from 0.7.0. | It required the words `format` and `7`, the former store format. With format 8 it passed only if the random temporary path had a 7: without the path, the same 67 of 290 faults failed. |
