# Device indexes after a rollback

**Problem.** `enroll` recognized a copied fleet directory by its inode and change time. A rollback of the file system keeps both, so two devices
got one index (`rolled_back_file_system_repeats_index`: 0, 1, 1). No rule that reads only the directory can differ after a rollback.

**Cost of random indexes.** Bytes in the compact encoding, for a synthetic fleet of 4,000 devices with one writer each. One run; whole meetings were not measured.

| indexes | first cut | later cut, against the first | set of 400 boards, without a reference |
|---|--:|--:|--:|
| consecutive | 17,678 | 4,537 | 2,009 |
| 200 random ranges of 20 | 18,273 | 4,535 | 2,508 |
| all random | 24,436 | 4,536 | 2,851 |

The guess that every catch-up would pay for its cuts was wrong: a known device is coded by its rank. Only a device's first appearance pays, 1.7 to 2.1 bytes.

| option | verdict |
|---|---|
| Every index is random | Simplest, and needs no state. It has the last row's cost, and each lost enrollment can collide with each later one. |
| Small random gaps | Cheap, but the two histories then cover the same range, and collide about once per gap length. |
| Indexes from the clock | 24 bits cannot tell enrollments apart that are milliseconds and years from each other. |
| Also compare the mount and the boot | Passes the case, but not a rollback of a mounted file system. |
| **A token in memory** | Chosen. |

Each enrollment leaves a token in `/dev/shm`, and names it in `next-index`. The next one continues the indexes only if it consumes that token within 60 seconds, and
otherwise starts at a random index. A script gets the first row, and enrollments by hand the last. The token also replaces the check of inodes.

**Limits.** A random start can still meet the lost indexes: about the numbers of lost and of later enrollments together, in 16.7 million, for one range of each.
A snapshot of a virtual machine's memory and clock that is taken within 60 seconds after an enrollment has the token.
