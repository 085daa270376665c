# A rebuilt archive dated its emptied boards as current

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** It did so while it listed the lost transactions as missing.

**Cause.** Only the archived cut was compared with the visible one, and a rebuild empties both.

**Fix.** `current_as_of_s` is also `null` while a transaction that the archive has recovered is not visible. An archive without transactions of its own learns of its loss only in a meeting, as after a restore.

**Test.** `rebuilt_archive_dates_older_state`.

**Cost.** None.
