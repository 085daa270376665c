# K83: an export with one id on two boards could not be imported

**Found by** an independent model tester of the clients.

**How it showed.** The import said that a move would merge the two tasks.

**Cause.** That rule predates births.

**Fix.** Both are imported, with a warning. An item that has its own row is not also taken for the moved task of another row.

**Test.** `export_with_repeated_id_is_refused`, and `tests/cli/import.rs`.

**Cost.** Not measured.
