# The lineage mistook a return for a restart, and a restart for a move

**Found by** the review of 0.6.0, and by reading.

**Showed as** a retry that counted in place of the first commit:

- A file system returned to a later snapshot, or a directory was moved back and got a new file, after a backup had repeated the request. All clocks were right.
- With a slow clock: after `chown -R`, or when `stat` read a busy parent directory between the updates of its two times (423 of 545,459 calls).

**Cause.** All evidence was in the data directory and in change times. A snapshot restores those, and `chown` overwrites them.

**Fix.**

- Each start leaves a token in `/dev/shm`, under the device's id. A directory whose token is not the last one has been interrupted by another start, whatever its files say.
- After a reboot there is no token. A lineage then continues only if a detected restore has preceded it, so with right clocks a device that was never restored is always right.
- The marker is identified by its birth time if it has one. A directory counts as moved only if a second `stat`, 20 ms later, gives the same times.

*Rejected on paper:* a record in the home directory. Apps have none, and it is usually on the same file system.

**Later.** The rule for reboots was wrong for a slow clock on a device without a detected restore, and for a returning snapshot on any other. [A notice](../../decisions/replaced-lineages.md) has replaced it: `safety/slow_retry_counts_after_reboot`, `safety/snapshot_after_reboot_makes_retry_count` and `safety/snapshot_after_backup_command_makes_retry_count`.

**Test.** `safety/later_file_system_snapshot_makes_retry_count`, which no longer accepts either outcome, `safety/file_in_moved_directory_makes_retry_count`, `safety/slow_retry_counts_after_chown`, and `lineage/tests.rs`.

**Cost.** One symbolic link in memory for each device, until the next reboot. Not measured.
