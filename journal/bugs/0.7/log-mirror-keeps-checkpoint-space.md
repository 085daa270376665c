# During a backup an archive refused commits while its log mirror grew (meetings still fail)

**Found by** a tester of [the space of a blocked checkpoint](meeting-during-backup-blocks-writes.md).

**Showed as** two failed meetings and 0 of 1,000 saved commits on a disk of 320 MiB, with a log mirror of 116 MiB.

**Cause.** A commit needs the space of the blocked checkpoint, but `SpaceMeter` counted that as free. So the log mirror grew into it, and no measurement confirmed the failed write.

**Fix.** `count_missing_reserve_bytes` includes that space. All 1,000 commits are then saved.

**Open.** Both meetings still fail, with a log mirror of 70 MiB. By reading, each failure removes only the margin, and the restored reserve takes space beside the checkpoint's.
The same tester saw a tablet's commits take 0.75 s in that state, in 3 of 7 runs.

| attempt | result |
|---|---|
| Restore the reserve only if the checkpoint's space also fits | Undone. The tablet's commits took 0.03 to 0.11 s in one run. But the archive found its disk full again every 2 s, and its case had not ended after 170 s, against 64 s. |
| At a failure, remove the margin plus the checkpoint's space | Not run. |

**Test.** `progress/log_mirror_keeps_space_from_checkpoint`, an expected failure. A refused commit makes it an error.

**Cost.** On a nearly full disk, a backup can shorten the log mirror.
