# The console made several small untrue statements

**Found by** an independent model tester of the console, and the wrong author by one of the clients.

**How it showed.** Line breaks were lost in a row. Move blamed the task for a deleted supply, and kept a destination that the search no longer matched. Sorting by id ignored the order. The filter's label rounded a large number. History claimed to lack older changes. A revoked tablet was told to sync again. A grown overdraw "may have been resolved". A connected peer was "last met" minutes ago. Status gave a wrong device for a held-back edit.

**Cause.** Each text or control ignored a state. The device was computed from a writer id without its 24-bit mask.

**Fix.** Each now follows that state. `descending` without `sort` reverses the order of ids.

**Test.** `boards`, `items`, `sync`, `conflicts` and `stale-forms` among the tests of the console.

**Cost.** Not measured.
