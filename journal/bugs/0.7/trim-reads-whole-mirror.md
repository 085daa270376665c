# A tablet's memory grew with its backlog when it met an archive

**Found by** a tester, on real nodes.

**Showed as** a peak of 327 MiB after an archive had confirmed 300 MB of edits. Release 0.6.0 has it too.

**Cause.** There were two. `trim_mirror` read the whole mirror, and then dropped all but 4 MiB. Once it read only that end, the peak was still 326 MiB.
The guesses were the own entries that a trim copies for a lagging board mirror, and the reads in `complete_mirror`. Both were wrong: samples of `VmHWM` rose from 40 to 322 MiB
in the meeting's first second, long before the trim. `perf record -e page-faults` gave 87% of the faults to `UploadSource::new`. It copied up to 32,768 unconfirmed entries, sorted them, and
kept those before the first one above 24 KiB: here, two. With entries just below that length, it held all of them until they were sent.

**Fix.** The upload is selected from the entries' headers, and ends after 16 MiB. Only the selected entries are copied. An upload of 168 MiB now adds 27 MiB to the peak, against 198 MiB, in one run each.

**Test.** `progress/trim_reads_whole_mirror` and `progress/upload_holds_whole_backlog`.

**Cost.** The selected entries are read twice. That time was not measured. The archive asks for what exceeds 16 MiB, as it does above 32,768 entries.

**Left.** By reading, a start after a kill between a commit and its mirror records, and a recovery, still read the whole mirror.
