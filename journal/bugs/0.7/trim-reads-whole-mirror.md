# A tablet's memory grows with its backlog when an archive confirms it

**Found by** a tester, on real nodes.

**Showed as** a peak of 327 MiB after an archive had confirmed 300 MB of edits. Release 0.6.0 has it too.

**Cause.** Not established. `trim_mirror` read the whole mirror, and then dropped all but 4 MiB.

**Open.** It now reads only that end, and the peak was still 326 MiB in one run. So something else takes as much. Not yet examined: the entries that `encode_missing_records` adds to the trimmed mirror, and the reads of the whole file in `complete_mirror` and `Mirror::append_missing`.

**Test.** `progress/trim_reads_whole_mirror`, an expected failure.

**Cost.** None.
