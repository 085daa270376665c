# Open: a complete meeting with an archive can end before the last upload is confirmed as archived

**Found by** the audit, in one of four CI runs (`compaction`, seed 1, from 0.3.0).

**How it showed.** After a complete meeting a tablet had `unarchived_count` 1 and `unforwarded_count` 0. Its kept directory and the archive's had equal cuts and equal boards, and the archive had nothing unarchived. So nothing was left to upload, and only the confirmation was missing.

**Cause.** Read from the code, not confirmed: an archive confirms an upload in `acknowledge_entries` only with the archived cut of that moment, and `Synced` does not wait for a later inventory.

**Fix.** None, and none has been tried. Left to try: an archive sends its changed inventory just before `Synced`, and after each final check.

**Test.** The audit's `require_caught_up`. It reports exactly this state as an expected failure, and still fails if the archive lacks any transaction that the tablet shows, or if their boards differ. That exception must go with the fix. There is no directed case.

**Cost.** None.
