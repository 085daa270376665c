# An export was refused if a suffix took an id above 256 bytes

**Found by** an independent model tester of the clients.

**How it showed.** Two tasks with one id of 250 bytes met on a board, and the import of its export wrote nothing.

**Cause.** The export has the id with its suffix, and a create allows 256 bytes.

**Fix.** The import replaces the end of such an id with a hash of it, and warns. A repeated import finds the item under either id. The whole id cannot be kept, because the encoding of a slice, which 0.4.0 shares, limits an id to 256 bytes.

**Test.** `export_of_long_suffixed_id` and `ids_that_a_suffix_takes_above_the_limit_are_imported_once`.

**Cost.** That item has another id than in the export.
