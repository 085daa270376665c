# Each status read every request id, and polling it filled the disk

**Found by** the review of 0.6.0.

**How it showed.** One status took 23 s of CPU at 1.6 million ids. With six pollers, the write-ahead log reached 104 MiB and writes failed with `storage_full`.

**Cause.** The status summed the lengths of all key-value rows in a read transaction. SQLite restarts its log only between readers, so overlapping reads of any kind starved the checkpoints.

**Fix.** The writer keeps the tables' lengths beside their digest, so a status reads no row. From 24 MiB of log on, a commit waits up to 5 s for the node's own reads, and copies the log before the next begins.

**Test.** `progress/polled_status_fills_disk`, and two tests of the store: the lengths against a model, and four threads whose reads always overlap.

**Cost.** A start reads the rows' headers once, beside the index that it already read. Storing the lengths would have changed the commit record. Neither that nor a status at 10 million ids was measured.
