# A board's name appears without a change event

**Found by** an independent tester, on real nodes.

**How it showed.** A tablet joined a board from its log, and a later meeting brought the name. Reads then had the name at an unchanged cursor.

**Cause.** Learning a first name changed only the directory, and staged no change.

**Fix.** The first name of an active board stages a change that lists it in `replaced_boards`. That also announces a restricted board which becomes readable with its name.

**Test.** `answers/late_board_name_has_no_event`.

**Cost.** One more event, and one more read by its clients. Not measured.
