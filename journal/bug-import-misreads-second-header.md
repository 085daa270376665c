# K80: two concatenated exports were imported into the wrong fields

**Found by** an independent model tester of field use.

**How it showed.** The second header became an item, as did an equal one with quotes after a byte order mark.

**Cause.** Only an identical header was recognized.

**Fix.** A row with the names of the item and board columns is a header. If it differs from the first, the file is refused. That applies in any letter case, except in a file that starts as an export does: an export can have the row `Board,Item`, so there it is an item, with a warning.

**Test.** `import_concatenated_exports`, `clients_work_with_release_0_4`, and `tests/cli/import.rs`.

**Cost.** Not measured.
