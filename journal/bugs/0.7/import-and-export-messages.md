# A new bundle was called old, and an export omitted assignments silently

**Found by** an independent model tester of the clients, who read the manual.

**How it showed.** `bundle import` said that a file which only asked for boards "was imported before, or is older". An export said nothing of a board's assignment.

**Cause.** The first message guessed a cause for `is_redundant`. The export predates assignments, and its formats have only rows of items.

**Fix.** The import names no cause, and says what `--reply` would send. The export warns of each exported board with an assignment.

**Test.** `answers/new_file_is_called_old`, `answers/export_omits_assignment_silently`.

**Cost.** One more request in an export.
