# A move showed a written-off value without its transaction

- **Found by** the work on write-offs for 0.6.0, whose manual stated it as a limit of Atomic.
- **Showed as** a value or a move of a written-off transaction on a rebased tablet, which a mate without the notice had copied. An archive with a gap in the log of that task kept it for good.
- **Cause.** A slot had stamps but no dots, and a write-off has a dot but no stamp.
- **Fix.** [A version names its transaction](../../decisions/version-dots.md), and every board removes those of a written-off one when it applies the copy.
- **Tests.** `a_mate_tells_a_written_off_value_from_a_saved_one_with_the_same_stamp`, `an_archive_that_reissues_a_value_repairs_the_move_that_had_copied_it`, `safety/unarchived_move_shows_written_off_value`.
  Five cases had expected the written-off move to stay if the log has a gap. They now expect the task on its source, and the tests of substitutes use entries without dots.
- **Cost.** After a write-off, a device parses each slice once more. An archive that shows a reissued entry reads its whole log once. Neither was measured.
