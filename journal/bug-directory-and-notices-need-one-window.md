# K50: the directory and the notices each needed one unbroken window

**Found by:** independent model testers of replication and of stress and limits.

**Symptom:** With 4,000 board names, or 600 revocations and a new one, no short window brought any edit.

**Cause:** Each was sent whole, ahead of all data.

**Fix:** An inventory adds at most 256 ranges of boards to the directory of the baseline, which keeps them. The rest follows once
no entries or snapshots are open. Notices are compared in 64 buckets, and only those that differ are sent. A live session sends
only new notices.

**Test:** `progress/directory_needs_unbroken_window`, `progress/notices_need_unbroken_window`, and
`tests/meetings/short_windows.rs`.

**Cost:** One more round trip for a long directory, and for differing notices if they are more than 16. A tablet of 0.4.0 that is
dialed learns 256 new ranges of names per meeting. A dialer of 0.4.0 gets the whole directory, since an independent model tester
showed that such an archive never got the rest (`progress/dialing_0_4_archive_misses_names`).
