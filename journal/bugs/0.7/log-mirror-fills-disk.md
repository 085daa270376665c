# The log mirror filled an upgraded archive's disk

**Found by** a tester, on real nodes.

**Showed as** a refused commit, and an upload that never arrived, with 100 MB of log and 50 MiB free. Release 0.6.0 took both.

**Cause.** The copy was appended until the disk was full, got the reserve too, and was never removed.

**First attempt.** In 0f7c7d56 the copy started only if it fitted with a margin, a full disk removed it, and commits went on without it. That was undone, since it lost data in three ways:

- After one write that failed for lack of space, a lost database hid an acknowledged commit. `call_faults` found that in CI.
- After a file size limit was lifted, the copy stayed off until a restart.
- Low space removed the only intact copy of an entry whose damage had not been read yet.

It also never yielded its space to attachments.

**Fix.** The copy [grows and shrinks by the measured free space](../../decisions/log-mirror.md#a-disk-without-space-for-two-copies), one verified segment at a time.

**Test.** `progress/log_mirror_fills_archive_disk`, `log_mirror_fills_quota`, `log_mirror_keeps_space_from_uploads` and `log_mirror_keeps_space_from_attachments`, and `safety/full_disk_removes_only_intact_copy`.

**Cost.** Without the space, an archive has one copy of some entries, as in 0.6.0. Each flush of an archive reads the free space. That time was not measured.
