# A complete meeting with an archive could end before the upload was confirmed as archived

**Found by** the audit, in one of four CI runs (`compaction`, seed 1, from 0.3.0).

**How it showed.** After a complete meeting a tablet had `unarchived_count` 1, `undelivered_count` 3 and `unforwarded_count` 0, although the archive had stored the uploads.

**Cause.** An archive confirmed entries at once only if they arrived with or after the tablet's inventory. If a read ended between the early upload and that inventory, it sent only a `Receipt`. A response with nothing new has no step that would name the archived cut, and the periodic inventory came after the meeting's end. The same happened if another session had brought the entries after the archive's first inventory. The audit's run cannot be replayed, but the first order fits its counts.

**Fix.** The archive remembers which entries the peer's last inventory named as unarchived. Until the meeting is complete, it sends an inventory as soon as any of them is archived, before it continues any response. An archive of 0.4.0 still confirms such an upload in the next meeting.

**Test.** `a_complete_meeting_confirms_the_upload_in_any_chunking` and `a_complete_meeting_confirms_an_entry_that_another_session_has_uploaded`. The audit's campaigns again require `unarchived_count` 0 after each complete meeting; for a while they had an exception for this bug.

**Cost.** One more inventory in such a meeting. Not measured.
