# `--data-dir BACKUP` acted on the live node

**Found by** the review of 0.6.0.

**How it showed.** `item delete` on a snapshot of a running archive's directory deleted from the archive, and an export of it showed later data.

**Cause.** The copy has `api-address` and the token.

**Fix.** A client that is made from a data directory sends that directory's device and inode numbers, and the node refuses any but its own.
Probing the directory's lock was rejected, since a probe can make a starting node find the lock taken.

**Test.** `answers/backup_directory_selects_live_node`.

**Cost.** One header. A directory that client and node see through different file systems, such as a network mount, needs `--api`.
