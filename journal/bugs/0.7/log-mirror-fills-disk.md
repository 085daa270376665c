# The log mirror fills an upgraded archive's disk

**Found by** a tester, on real nodes.

**Showed as** a refused commit, and an upload that never arrived, with 100 MB of log and 50 MiB free. Release 0.6.0 took both.

**Cause.** The copy was appended until the disk was full, got the reserve too, and was never removed.

**Open.** In 0f7c7d56 the copy started only if it fitted with a margin, a full disk removed it, and commits went on without it. That was undone, since it lost data in three ways:

- After one write that failed for lack of space, a lost database hid an acknowledged commit. `call_faults` found that in CI.
- After a file size limit was lifted, the copy stayed off until a restart.
- Low space removed the only intact copy of an entry whose damage had not been read yet.

It also never yielded its space to attachments. The next attempt should remove the copy only if the measured free space is low, and verify the database first.
The log mirror itself stays, since the bug that it fixes hides acknowledged commits, and this one loses nothing.

**Test.** The expected failures `progress/log_mirror_fills_archive_disk` and `log_mirror_keeps_space_from_attachments`. The first fills the disk before the upgrade, since the copy now starts right after it.
