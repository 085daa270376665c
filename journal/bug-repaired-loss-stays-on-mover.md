# A tablet listed a repaired move as lost for good

**Found by** an independent model tester of the core.

**How it showed.** Two branches ended on one board and lost. The winner's author moved the task on before it got them, and was then alone in listing the second.

**Cause.** Its slot flagged that move as unreported. The repair's mark had the stamp of the first, and only an equal key removed a flag.

**Fix.** A mark also removes the flags of the higher, losing keys of its board, which it stands for.

**Test.** `repaired_loss_stays_on_mover`, and `a_mark_ends_the_report_of_a_later_lost_move_to_its_board`.

**Cost.** None.

**Left.** With 9,000 seeds instead of 2,000, the item model finds 8 executions with a false, missing or differing mark, also without this fix. They are not traced, and not shown on real nodes. At least three have a
flag for another board on a due slot, which a tablet that keeps meeting an archive never repairs. One with a false mark is an expected failure in `tests/items/repair_model.rs`:
`a_repair_still_marks_a_move_that_led_to_its_winner`.
