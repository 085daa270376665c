# K82: an import created an existing item again

**Found by** an independent model tester of the clients.

**How it showed.** A task was exported with its suffix, moved, and imported again. Of `Hose` and `HOSE`, only one row matched the existing `hose`.

**Cause.** Rows were indexed by their exact text, one for each key.

**Fix.** An item matches every row that it may be, by the folded id without a suffix.

**Test.** `import_duplicates_suffixed_task`, `import_misses_second_spelling`.

**Cost.** Not measured.
