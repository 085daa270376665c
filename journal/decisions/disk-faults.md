# Failed reads, failed syncs and quotas

> Failed reads, failed syncs and quotas.

## Problem

A review injected errors under 0.3.0 with `LD_PRELOAD`, and found four wrong assumptions about SQLite.

| fault | what SQLite reports | what 0.3.0 did |
|---|---|---|
| One `pread` fails with `EIO` | `SQLITE_CORRUPT` | Rebuilt the store: 365 active boards became 0. |
| A write fails with `EDQUOT` or `EFBIG` | `SQLITE_IOERR_WRITE` | Refused every commit, and kept its reserve. |
| The `fsync` of a commit fails | An error, with all frames in the log | Returned 500; the commit appeared after a restart. |
| The `fsync` of a checkpoint fails | An error | Logged at debug level; the log reached 53 MB. |

## The cause of an error

SQLite's codes lose it. `sqlite3_system_errno` needs `unsafe`, is not set for `SQLITE_CORRUPT`, and only copies `errno` anyway. So the
conversion of a SQLite error reads `errno` itself. A stale `errno` can make real damage look like a failed read once, which only delays the
rebuild. An overwritten one can make a failed read look like damage, so damage must be found twice: by a second open at the start, and by
an integrity check or a repetition in a running node.

An overwritten one also hid a quota: under load the regression case `disk_quota` refused 41 of 200 commits with `ENOENT`, in every run that lasted over 2 s.
So after an I/O error without a known cause, the store appends 64 KiB to its reserve to see whether the disk is full.

Options for a read that keeps failing:

| option | result |
|---|---|
| Retry a few times, then rebuild | An outage of the disk that outlasts the retries still removes the boards. |
| Never rebuild | A bad sector stops a tablet until an operator comes. 0.3.0 recovered from that. |
| Scan the file, and rebuild only if the same pages fail 8 times while most are readable | Chosen. The scan blocks the writer, so it runs only at 2, 4, 8 and so on failed reads. |

The same kind was in `Path::exists`, which reads a failed `stat` as a missing database, in reading the mirror for a rebuild, and in the salvage scan.

## A failed sync

| option | result |
|---|---|
| Document that a 500 may take effect | Every client must handle it, and those without a `request_id` cannot. |
| Truncate the write-ahead log behind SQLite's back | Needs the frame offset from its shared memory, and a second descriptor. |
| An empty commit | Chosen. It is written at the same offset, so the failed commit's later frames fail their chained checksums. |

Only if three empty commits fail too is the outcome unknown, and that has its own code. A commit that failed in a write needs no revocation, since
its last frame is incomplete; on a full disk the revocation would fail as well, and turn `storage_full` into `outcome_unknown`.
`SQLITE_IOERR_SHMSIZE` is a full disk that comes *after* the sync, so it is revoked.

Not tested: a real power loss after the revocation, and a real bad sector. The scan is tested against a reader that fails by page.
