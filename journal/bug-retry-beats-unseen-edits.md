# K8: a retry stayed if it had overwritten an edit that its device did not show

**Found by** independent model testers of the record of requests and of retries.

**How it showed.** A restored tablet repeated a `set`, `move`, `create` or rename before any meeting, and a crew mate's later edit was lost on every device. A retry also stayed if it had
created a second item or moved a task of 0.3.0, or after a rebuild. The tablet's [write-back](bug-retry-after-trimmed-return-reverts-edit.md) itself beat a late move, or tied with an edit of 0.4.0.

**Cause.** Only the tablet undid a retry, once, and from what it had shown. Its log has gaps, so [searching that](bug-write-back-loses-edits.md) had lost data.

**Fix.** The tablet commits a *marker* for each retry that it finds: an entry without slices, whose request hash derives from the retry's dot. An archive then reads its log for the retry's items, and keeps following them.
The writes of retries and write-backs are *void*. While a void write wins with another value than the latest other write, the archive writes that value back, with the successor of the void stamp.
The outcome is thus a function of the log, and a write-back that has beaten a late edit is corrected like a retry. A tablet that knows of no archive has a log without gaps, and does the same.
An upgraded archive searches its log once for the markers that it has stored under 0.4.0 (`upgraded_archive_ignores_retry`).

The copy with the lowest entry stamp counts as the first commit. The retries that share an item stay together if:

- one does not follow its first commit, and it follows a write that the first commit does not beat, or names another birth, or the author's clock was behind a stamp or ran backwards, unless [causal order decides](bug-fast-peer-keeps-retry.md);
- one has created an item, or an item would have to be [deleted](bug-write-back-deletes-live-item.md);
- a written-off entry hides whether one follows its first commit;
- another item has taken the freed id, or several items of 0.3.0 have the id and one has moved.

**What remains.** The first condition has no fix. "Request, restore, edit, retry" with a right clock leaves the same entries as "edit, request, restore, retry" with a slow one. The edit must win in the first, and lose in the second by causal order.
Until an archive of this release has a late edit, the retry or the write-back still beats it: values merge by their stamps alone, also on 0.4.0, and no stamp is both above the retry and below an earlier edit.

**Test.** The four failing `retry_before_meeting_*` cases, `retried_move_of_upgraded_task_stays`, `rebuild_prevents_write_back`, `write_back_beats_unseen_move` and `write_back_ties_with_edit_on_0_4` pass.
`tests/meetings/repeated_requests.rs` has 200 random histories with two archives. Expected failures: `retried_create_leaves_second_item`, `retry_after_new_edit_stays`, `retry_stays_beside_0_4_archive` and `write_back_beats_move_until_archive`.

**Cost.** One entry for each retry. Once a fleet has a marker, an archive reads its whole log after each start and each new marker, 131,072 entries per delivery, and each new entry once more. Not measured.
