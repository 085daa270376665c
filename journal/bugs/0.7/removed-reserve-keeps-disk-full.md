# A removed `store/reserve` kept the disk full until a restart

**Found by** the review of 0.6.0.

**How it showed.** With 30 MiB free again, `disk.is_full` stayed set and the node relayed nothing.

**Cause.** The free space was measured at the removed file's path.

**Fix.** It is measured at the store's directory.

**Test.** `progress/removed_reserve_keeps_disk_full`.

**Cost.** None.
