# After a restore or a repaired mirror, one damaged file hid acknowledged commits

**Found by** the independent review of 0.6.0.

**Showed as** the counts 40 and 39 instead of 27 and 26, after damage to the write-ahead log, or after a power loss and the loss of the database.

**Cause.** `has_received_since` took every own dot for one that the mirror has. A mate returns own entries trimmed, and a repair or a trim of the mirror omitted archived ones. The board mirror was then not synced, and a recovery of the log did not use it.

**Fix.** Each own entry that a tablet shows is in the mirror or in the synced board mirror.

- An own entry that is not whole counts as received data.
- A trim or a repair syncs the board mirror first, and keeps the own entries beyond its cut. Updates that a full disk may remove again do not count.
- A recovery of the log compares its result with the board mirror, and rebuilds from there if it is behind. That check alone was tried first: it lost the change cursors that a rebuild keeps, so received data still causes a rebuild at once.

**Test.** `safety/log_damage_after_restore_hides_commit`, `safety/log_damage_after_mirror_repair_hides_commit`, `safety/power_loss_after_restore_hides_commit`. No case has a trim on a full disk with omitted updates.

**Cost.** One sync for each trim or repair. A recovery of the log that ends in a rebuild first replays the mirror. Not measured.
