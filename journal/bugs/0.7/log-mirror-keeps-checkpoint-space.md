# During a backup an archive refused commits and uploads while its log mirror grew

**Found by** a tester of [the space of a blocked checkpoint](meeting-during-backup-blocks-writes.md).

**Showed as** two failed meetings and 0 of 1,000 saved commits on a disk of 320 MiB, with a log mirror of 116 MiB.

**Cause.** A commit needs the space of the blocked checkpoint, but `SpaceMeter` counted that as free. So the log mirror grew into it, and no measurement confirmed the failed write.

**Fix.** `count_missing_reserve_bytes` includes that space. All 1,000 commits are then saved.

Both meetings still failed, with a log mirror of 70 MiB. The guess was that each failure removed too little. Samples of the files' lengths showed why it failed at all: the checkpoint's space counted as 0 while the reserve held it,
and the commit that passed the reserve's 64 MiB needed all of it at once, with 17 MiB free. While checkpoints fail, the log mirror now yields that space from the start.

**Left.** The same tester saw a tablet's commits take 0.75 s in that state, in 3 of 7 runs.

| attempt | result |
|---|---|
| Restore the reserve only if the checkpoint's space also fits | Undone. The tablet's commits took 0.03 to 0.11 s in one run. But the archive found its disk full again every 2 s, and its case had not ended after 170 s, against 64 s. |
| At a failure, remove the margin plus the checkpoint's space | Not run. The first meeting would still fail. |
| Let a commit need only the part that exceeds the reserve | Rejected on paper. A tablet's relay data would then take the space that its local writes get from the reserve. |

The reserve of 64 MiB is still held beside the checkpoint's space. On the case's first disk of 320 MiB, the database, the write-ahead log and those two took about 315 MiB, depending on the number of commits.
So the first meeting failed in some runs with an empty log mirror, and the second was complete.

**Test.** `progress/log_mirror_keeps_space_from_checkpoint`. Its disk now has 350 MiB, so that only the log mirror can cause a failure. It still fails without the fix.

**Cost.** On a nearly full disk, a backup can shorten the log mirror, also to nothing.
