# Open: a task that needs a written-off value is pending while the archive misses any transaction

**Found by** the model that fixed the write-offs.

**How it showed.** The task stays pending until every missing transaction has arrived or is written off.

**Cause.** The archive knows only the ids of missing transactions, so it cannot tell which of them has the value.

**Fix.** None. A substitute at once shows an overwritten value if the other transaction has the right one, as in [the bug that this rule fixed](bug-two-write-offs-erase-fields.md). The two histories are equal on the archive.

**Test.** `substitute_waits_for_other_write_off`, an expected failure.

**Cost.** None.
