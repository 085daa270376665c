# K82: an import created an existing item again

**Found by** an independent model tester of the clients.

**How it showed.** A task was exported with its suffix, moved, and imported again. Of `Hose` and `HOSE`, only one row matched the existing `hose`.

**Cause.** Rows were indexed by their exact text, one for each key.

**Fix.** An item matches every row that it may be, by the folded id without a suffix. An id has a suffix only if its board in the file also has the stem: a second tester found that the first form of this fix skipped ids such as `patrol~20260802`.

**Test.** `import_duplicates_suffixed_task`, `import_misses_second_spelling`, `import_skips_ids_with_date_suffix`.

**Cost.** Not measured.
