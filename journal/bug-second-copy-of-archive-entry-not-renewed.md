# K24: after a restore, nothing renewed the second copy of an archive's own entries

**Found by:** an independent model tester of operations.

**Symptom:** A gateway was restored and caught up. Weeks later the archive lost its disk, and with it a draw that it had
committed.

**Cause:** Only the first receiver knew that it kept that copy.

**Fix:** The archive records the holder of each of its entries, and tells that device in every session. The holder pins them, and
fetches those that it lacks, also through relays. Entries without a holder are offered to the next relaying peers: those of a
device that is revoked or has not been met for 14 days, of an earlier release, or of an archive that has refilled. An independent
model tester broke the first version three ways: offers of any size filled uplinks (`progress/assigned_copies_fill_uplink`), a
holder was recorded before it stored anything (`safety/assigned_holder_never_stores_copy`), and one that never returned stayed
recorded (`safety/restored_holder_behind_gateway`). An offer on an uplink now has at most 4 KiB, except for
one entry an hour to a gateway (`safety/large_copy_not_renewed_on_uplinks`).

**Test:** `safety/restore_drops_only_copy_of_archive_entry`, and `tests/meetings/refills.rs`.

**Cost:** A few bytes for each range of entries, in the archive's state and in each session of its holder. Not measured.
