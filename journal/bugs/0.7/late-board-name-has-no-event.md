# A board's name appears without a change event

**Found by** an independent tester, on real nodes.

**How it showed.** A tablet joined a board from its log, and a later meeting brought the name. Reads then had the name at an unchanged cursor.

**Cause.** Learning a first name changed only the directory, and staged no change.

**Fix.** The first name of an active board stages a change that lists it in `boards`, or a restricted one, which becomes readable with its name, in `replaced_boards`.
The first version listed all there, so an archive announced each new board twice, which the audit's `archive-lists-new-board` found.

**Test.** `answers/late_board_name_has_no_event`.

**Cost.** One more event, and one more read by its clients. Not measured.
