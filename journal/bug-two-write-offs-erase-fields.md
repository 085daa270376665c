# K17: two write-offs erased the fields of a task that neither touched

**Found by** an independent model tester of new simulator seeds.

**How it showed.** The first write-off released a repair while the task's move still waited for the second. The archive took the values for lost.

**Cause.** A placeholder has no dependencies, so the visible entries no longer include their causal past.

**Fix.** After a write-off, an archive writes a substitute only once it shows every entry that is known to be archived. Values that its log has are restored at once.

**Test.** `two_write_offs_erase_unrelated_task`.

**Cost.** Such a task stays pending while any archived transaction is missing.
