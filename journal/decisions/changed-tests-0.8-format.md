# Tests changed with the freeze of format 7

| test | change | reason |
|---|---|---|
| `a_row_of_format_6_bounds_every_register_of_every_task_with_its_id` | Moved from `items/stamp_bounds.rs` to `legacy/tests.rs`, with the same registers and assertion | It decoded with the thread-local flag, which `store7::StampBounds<6>` replaces. |
| `released_formats.rs` | Each test also runs on the fixture of format 7. `has_format_6` became `predates_format_6`. | Format 7 has the same expectations as format 6. |
