# A commit on a board that a recovery left at an older state hid a received write

**Found by** the fix of [the same gap on created boards](commit-hides-received-past.md).

**Showed as** a count of 39 after draws of 3 and 1 from 40. The tablet had lost its write-ahead log and its board mirror.

**Cause.** Its boards stayed active at the last intact commit. The next commit followed a recovered own transaction, and so a received draw that no file had any more. A board that is joined again from an outdated holder had the same gap.

**Fix.** With each own entry that has dependencies, the mirror gets the heads of the boards that have changed. A recovery that leaves an own transaction waiting stores those heads, and the waiting transactions on each board. A board refuses writes until the visible cut has them. It stays readable.

| rejected on paper | because |
|---|---|
| Make all boards `joining` | It ends reads too, and on boards that the past does not touch. |
| Mirror only which boards have changed since the last own commit | That can be days before the database's last intact commit, so it names nearly all. |
| A mirror record for each flush that shows received data | It adds a sync to each, and the mirror of a tablet without an archive never shrinks. |

**Left.** `only_an_archive_waits_for_the_lost_past_of_a_recovered_transaction` ingests recovered entries without finishing a recovery, so it stores no heads, and its tablet still commits.

**Test.** `safety/commit_after_damaged_log_hides_received_past`, `safety/lost_past_blocks_only_its_boards` and `state/mirrored_heads.rs`.

**Cost.** One mirror record with each commit that follows received data or a start, in the same sync. After damage to two files, those boards refuse writes until a meeting or a write-off.
If the record is missing, as in a mirror of 0.6.0 or above 4,096 changed boards and heads, so does each board that another device may have written.
