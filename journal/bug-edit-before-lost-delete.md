# K6: an edit before a delete that lost never reached the task

**Found by** an independent model tester of items.

**How it showed.** One tablet set a note and deleted the task. Another's later move won, and every device kept the old note.

**Cause.** A repair settled the keys of the stored boards that the task had passed through, but gave those boards no slice. Their other holders could have an edit and a delete there, to which no key led any more.

**Fix.** Every board in a repair's location map gets a slice. For repairs of 0.4.0, an archive compares each deleted slot with the winning key that the board of its create leads to: at its start, and when the slot changes or expires.

**Test.** `edit_before_lost_delete_is_stranded`, `stranded_edit_returns_after_upgrade`, and `a_repair_reaches_the_board_of_a_delete_that_its_author_has_not_seen`.

**Cost.** A repair has more slices. Not measured.
