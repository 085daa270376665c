# A verified backup lacked acknowledged commits

**Found by** an independent model tester of the operator's tools.

**How it showed.** After one flipped byte in a killed node's write-ahead log, `backup` printed "Wrote and verified". The source recovered the count 33, and the restored backup showed 39.

**Cause.** The verification read the pages and runs of the copy, but not the commit count that reveals a shortened log. The copy omitted the board mirror, from which the source recovers. It also
omitted `unread-mirror-N` and `pending-salvage/`, whose transactions the database does not have yet.

**Fix.** A copy that lacks commits fails the backup. Those two kinds of file are copied, before the database.

**Test.** `safety/backup_of_damaged_log_omits_commits`. No case has the two kinds of file.

**Cost.** None.
