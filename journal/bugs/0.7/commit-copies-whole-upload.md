# One commit on an archive copied all of a long upload

**Found by** a tester, on real nodes.

**Showed as** a small commit of 19.5 s with a log of 4 GB. Alerts and uploads waited too.

**Cause.** The log mirror's lag was counted in entries, so idle time copied none of 16,000 large ones. A commit then copied all in one unit. After a start, the idle copy waited 5 s for the first maintenance.

**Fix.** The idle copy also begins at 16 MiB of lag, and at the start. Its batches adapt to about 4 MiB. A commit that finds a long lag waits for the copy in such units, between which alerts and uploads run.

**Left.** A commit right after a restore or an upgrade still waits for the copy of its past. Otherwise one lost file would hide it.

**Test.** `progress/commit_copies_whole_upload` and `progress/alert_waits_for_log_mirror`.

**Cost.** The copy of a long upload now shares the disk with that upload. Not measured.
