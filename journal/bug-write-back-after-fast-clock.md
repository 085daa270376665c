# After a write from a fast clock, a write-back beat a later move and edit

**Found by** an independent model tester of storage and retries, before any release had it.

**How it showed.** A crew mate's move and `set`, ten minutes after a retry, were replaced by values from before the retry.

**Cause.** The [write-back](bug-retry-after-trimmed-return-reverts-edit.md) only had to be in the second of the retry. After a future stamp all writes of a task share one second.

**Fix.** Each of its writes has exactly the successor of the retry's stamp.

**Test.** `write_back_after_fast_clock_beats_later_edit`.

**Cost.** Not measured.
