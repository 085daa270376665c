# An export with an item above the size limit cannot be imported

**Found by** an independent model tester of the clients.

**How it showed.** Concurrent edits took one task to 600 kB. The import of its export names that line, and imports nothing.

**Cause.** An import is a local write, and the limits on an item apply to those.

**Fix.** Open. Every local write that grows an item above 512 KiB must fail with `limit_exceeded`, so no sequence of writes on one device gives this item: splitting the create into a create and sets is refused at the set that crosses the limit. The two promises conflict, and the import keeps the one that loses nothing. Shorten a field of that item, on the board or in the file.

**Test.** `export_of_oversized_item_is_refused`, which is expected to fail.

**Cost.** None.
