# The log mirror filled an upgraded archive's disk

**Found by** a tester, on real nodes.

**Showed as** a refused commit, and an upload that never arrived, with 100 MB of log and 50 MiB free. Release 0.6.0 took both.

**Cause.** The copy was appended until the disk was full, got the reserve too, and was never removed.

**Fix.** The copy starts only if it is expected to fit with a margin, and each append checks that margin. A full disk removes it, except during a repair, or while the store is in memory or its database is missing. The next attempt needs more free space than the removal left, so a wrong estimate does not repeat. Commits go on without the copy: refusing them would stop an archive to protect it against a fault that has not happened.

**Test.** `progress/log_mirror_fills_archive_disk` and `progress/log_mirror_keeps_space_from_uploads`.

**Cost.** Without the space, an archive has only one copy of its older entries, as in 0.6.0, and logs a warning. Each commit on an archive also reads the free space and the database's page counts. That time was not measured.
