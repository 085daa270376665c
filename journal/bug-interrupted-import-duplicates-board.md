# An interrupted import created a board twice

**Found by** an independent model tester of the clients.

**How it showed.** The first run's request arrived after the second run had read the directory.

**Cause.** The request had no `request_id`.

**Fix.** Request ids follow from the board's name and a counter, which skips the boards that the directory already has.

**Test.** `interrupted_import_duplicates_board`.

**Cost.** Not measured.
