# An import published restricted data

> An export had no access group, and an import created an ordinary board by default.

**How it showed.** An archive without the grant imported a medic's export, and any tablet could read the new board. An export on that archive omitted the restricted boards without a warning.

**Cause.** The file lacked the group, and a device without the grant cannot match a restricted board's name.

**Fix.** An export ends `board_id` with `:group=GROUP`. A column of its own could collide with a field, and 0.7.0 would import it as one; it refuses the suffix.
`interchange/restriction.rs` has the rules of the [manual](../../../docs/guide/import-export.md#restricted-boards). The request id that creates a restricted board now has a hash of its name under the
API token, since other devices get a hash of each request id and could confirm a guess.

The first fix compared a name only with the device's boards. So a row that a user had added to an export, without a `board_id`, created an ordinary board if the restricted one had been renamed since.
The file's own restricted boards now count too.

**Cost.** On a device that lacks some group's grant, an import that creates an ordinary board needs `--unrestricted`.

**Left.** A file without a group and without `board_id`, such as an export of 0.7.0, creates an ordinary board on a device that has every grant that it knows of and no restricted board of that name.
Nothing tells it from an ordinary file there. That includes a file with a restricted board's former name.

**Tests.** `safety/import_publishes_restricted_export`, `safety/import_guesses_that_board_is_ordinary`, `safety/import_publishes_added_row_of_renamed_board`, `answers/export_omits_restricted_board_silently`.
