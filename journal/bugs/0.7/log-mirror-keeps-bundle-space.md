# The log mirror kept the space of a bundle's import

**Found by** a tester, on real nodes.

**Showed as** `storage_full` in 8 of 8 imports of 44 MB, on an archive with 79 MiB free and a log mirror of 104 MiB.

**Cause.** An import is one commit, which needs its length in the write-ahead log and again for its checkpoint. The log mirror was measured only between commits, and after the failure more than the margin was still free.

**Fix.** The entries of the open commit count as used space. From 2 MiB of them on, the log mirror is also limited after each unit of received data.

**Test.** `progress/log_mirror_keeps_space_from_bundle`.

**Cost.** One measurement of the free space for each such unit, whose time was not measured.

**A second bug followed.** A tester showed that a bundle which could not fit removed the whole log mirror for a minute, in which the loss of the database lost confirmed entries.
Nothing is now removed while staging unless the rest of the import can fit (`safety/refused_bundle_removes_log_mirror`). The first version counted the staged entries once, although they were not yet in the write-ahead log, and failed in some runs.

**Open.** An import of twice the free space fills the disk, and that failure removes the margin until the next maintenance (`safety/oversized_bundle_shortens_log_mirror`, an expected failure).

**Left.** By reading, a unit of 2,048 entries that exceeds the free space fails first, and each repeated import then removes the margin.
