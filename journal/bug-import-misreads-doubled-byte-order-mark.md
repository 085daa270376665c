# A second byte order mark hid the first column from an import

**Found by** an independent model tester of the clients.

**How it showed.** The column `board` was read as a field.

**Cause.** Only one mark, at the start of the file, was removed.

**Fix.** All marks at the start of the file or of a header are removed, also below a line `sep=,`.

**Test.** `unambiguous_files_give_no_warning`.

**Cost.** Not measured.
