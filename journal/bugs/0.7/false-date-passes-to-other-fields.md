# A false date passes to other fields and to namesakes

**Found by** an independent review of 0.6.0, by reading the code.

**How it showed.** A fast clock had written `note`. An edit of `note` and `status` then beat an edit of `status` from an hour later, on all devices. So did a move
that set a field, if a fast clock had created the task, written any of its fields, or deleted an earlier task with its id.

**Cause.** An operation had one stamp. It was raised above everything that any of its parts overwrote, and a move or a delete was raised above each field that it
only copied, and above the keys of each task with its id.

**Fix.** Each field and the location takes its own stamp ([decision](../../decisions/stamps-per-register.md)). The order of namesakes only served
`departures`, which now orders the tasks that one board has created by their births.

**Test.** `safety/edit_of_two_fields_beats_later_edit`, `safety/move_takes_date_of_deleted_namesake`, and the model test
`a_false_date_passes_only_to_the_register_that_has_it`.

**Cost.** An operation with several stamps lists them by field name, and its entry travels without the codec's models. That needs a wrong clock. Not measured.
