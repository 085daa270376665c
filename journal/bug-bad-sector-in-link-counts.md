# A bad sector in the day's link counts made status, export and revoke fail

**Found by** an independent model tester of the operator's tools and storage, before any release had it.

**How it showed.** These commands failed until midnight UTC, also after restarts.

**Cause.** Since [a failed read no longer erases the counts](bug-failed-read-erases-link-counts.md), every read error was returned, and the file was never replaced.

**Fix.** The file counts as empty if three reads fail with `EIO` while `identity.pem` stays readable, as `api-token` does.

**Test.** `bad_sector_in_link_counts_blocks_status`.

**Cost.** That day's earlier counts are lost, unless it has a [second copy](bug-damage-erases-link-counts.md).
