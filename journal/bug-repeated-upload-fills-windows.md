# K35: an upload that the archive could not use filled every short window

**Found by:** an independent model tester of replication.

**Symptom:** After two cut downloads, none of a tablet's 350 edits reached the archive in 15 windows of 30 kB. A replaced archive
likewise never refilled.

**Cause:** The whole upload went ahead of the inventory in every session. The archive discarded it with a base whose baseline two
lost `Baseline` messages had displaced, or stored it already.

**Fix:** A stored flag marks an upload until a catch-up from an archive ends. While it is set, at most 2 KiB go ahead, and the
archive asks for the rest. The flag survives a restart. A listener also keeps the baseline that the dialer has proposed, and a
dialer forgets a rejected one.

**Test:** `progress/rejected_base_blocks_upload`, `progress/repeated_upload_blocks_refill`, and `tests/meetings/short_windows.rs`.

**Cost:** One more flush in a meeting with an upload, and one more round trip for a long upload after a cut meeting. Not measured.
