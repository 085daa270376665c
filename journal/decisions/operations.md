# Backups, delegates and bulk enrollment

> A backup reads the data directory through a SQLite snapshot, outside the API. A delegate is an intermediate certificate with a range of indexes, which one notice revokes.

**Problem.** In 0.5.0 a backup paused the archive (1.1 s for 442 MB) and nothing verified it. 4,000 enrollments were 4,000 calls and 467 s.
A camp needed the fleet's key to replace a tablet, and headquarters could not revoke that tablet.

All times are from a development build on a 32-core machine with a load average of 30 to 500.

## Backup

| option | verdict |
|---|---|
| `POST /v1/backup`, written by the node | Rejected unbuilt. The copy has the device's key, which the API token does not give today, and the documented systemd unit forbids writes outside the data directory. It also cannot copy a stopped node. |
| `VACUUM INTO` | Rejected unbuilt. It rewrites the pages, and the salvage of a damaged store relies on fixed root pages. It reports no progress. |
| **SQLite's backup interface in one read transaction, from any process** | Chosen. The node is not involved, so the same function serves the command line and the bindings, and a stopped node or one of an earlier release. |

The order of the other files matters. A mirror that is copied after the database counts more commits than that has, so each restore would start with
a recovery. Copied before, it is what a kill between a commit and its mirror record leaves, and it still has the commits that a damaged write-ahead log has lost.

Verification checks every page, row and run against its checksum. It does not load the replica, which would double an archive's memory and convert an earlier format.

| archive of 0.7 to 1.1 GB, one client committing, three runs | backup | commit p99 | longest commit |
|---|--:|--:|--:|
| No backup | | 2.5 to 3.7 ms | 3 to 57 ms |
| One sync at the end (under a higher disk load: p99 15 to 49 ms without a backup) | 3.5 to 3.8 s | 20 to 47 ms | 383 to 428 ms |
| A sync after each 8 MiB | 4.0 to 4.5 s | 8.7 to 9.2 ms | 29 to 106 ms |

The wrong guess was that a reader in another process cannot delay the writer: the final sync did, through the file system's journal. The backup takes at most 24 MB of memory.
A tablet with 0.1 MB takes 0.05 to 0.08 s.

A damaged run fails the backup. Keeping such a copy would be more lenient, but a script that rotates backups would then delete the last intact one.

## Delegates

| option | verdict |
|---|---|
| Pre-signed spare identities | Their keys are made elsewhere, and their names are fixed. |
| A signed notice that announces the delegate | No further bytes in a handshake, but a tablet that lacks the notice refuses the spare, and that is the offline case. |
| **An intermediate certificate** | Chosen. 284 more bytes from a delegated tablet in each handshake (1,046 against 762 for a meeting without news), and none from others. |

The authority's certificate has a path length of 0. A trust anchor's constraints are not evaluated, so existing identities need no change.

Revoking a delegate by one notice per index needed no change of the core, but costs every device about 70 bytes per index before its next catch-up.
`Notice::RangeRevocation` costs that once. It includes the tablets already enrolled, since the delegate's key can certify their indexes again.

A delegate's register starts at a random index within its range, [as the fleet's does](device-indexes.md). With 50 indexes that makes a collision after a rollback less likely, not rare.

## Bulk enrollment and metrics

One call enrolls 10 tablets in 0.08 s and 4,000 in 1.7 s.

A series for each device would give 4,000 series per gauge. `/metrics` counts devices by five ages instead, and `contacts` has the names.
