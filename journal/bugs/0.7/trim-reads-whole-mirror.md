# A tablet read its whole mirror to keep the end of it

**Found by** a tester, on real nodes.

**Showed as** a peak of 327 MiB after an archive had confirmed 300 MB of edits. Release 0.6.0 has it too.

**Cause.** `trim_mirror` read the file, and then dropped all but 4 MiB.

**Fix.** It reads only that end.

**Left.** A recovery, and a start after a kill inside a commit, still read the whole file.

**Test.** `progress/trim_reads_whole_mirror`.

**Cost.** None.
