# K1: an archive's expiry destroyed a live task on every device

**Found by** independent model testers of items and of operations, and a model reviewer of the design.

**How it showed.** A move had beaten a delete. Seven days later the task vanished everywhere. Plain use was enough, and so was an archive that was added, restored or cut off, or one wrong clock.

**Cause.** An expiry overwrote a deleted slot's values with tombstones, so it had to make the delete beat every move. No archive can know that no such move exists.

**Fix.** An expiry only evicts. It lists each value as absent, with its own stamp and the lowest address that beats it, so a winning move's copy outranks it. A value that the move lacks leaves the task pending, and an archive restores it from its log. A [supply](bug-deleted-supply-never-expires.md) is treated alike.

Tasks that 0.4.0 has destroyed come back. That release overrules a move with a delete one stamp above it, which the log tells from a user's. The archive repeats the move with the delete's stamp, treats the tombstones as expired values, and raises `created` above the mark `final_delete`, which voids it on 0.4.0 too. All of that is ordinary repairs, so both releases show the same. A restored value has its tombstone's stamp, so the archive checks such a task against its log at each change, and an older edit that arrives late still counts.

A first version missed a task whose mark a second expiry of 0.4.0 had replaced, in 10 of 24 random histories among both releases. The present one passed 120 of 120.

**Left.** Fields that 0.4.0 removed from a supply which a concurrent create then revived are only in its history.

**Test.** The seven cases `*_live_task` and `slow_clock_delete_expires_at_once`, `destroyed_task_returns_after_upgrade`, `late_writes_win_among_mixed_releases`, `tests/items/expiry.rs` and `repair_model.rs`.

**Cost.** Such a task is pending until a meeting with an archive, which reads its whole log once. An archive parses every slot once after its start. None of that is measured.
