# The limits of 0.7.0 at larger sizes

> A status, a catch-up and a relay stay within their bounds at three to ten times the sizes at which 0.6.0 failed. Reads of an item with a million changes do not.

An independent model tester ran the loads of 0.6.0's review on deee3629, once each, on 32 cores with a load average of 17 to 59. So the times are high. Memory is the peak resident size.

| load | 0.6.0 | now |
|---|---|---|
| A status at 1.6 and at 5 million request ids | 29 s at 1.6 million | 5 and 6 ms. Ten million were not run. |
| The write-ahead log with three pollers, at 5 million | | 16 MB |
| An archive that serves eight tablets which lack 500 MB; 2 GB | 7.0 GB | 271; 267 MB |
| The same for 40 tablets and 200 MB, in the first 20 s | | **1,382 MB** |
| A relay with a backlog of 400 MB; 4 GB | 1,290 MB | 80; 65 MB. The archive takes 239; 158 MB. |
| That backlog's author, for 400 MB | | **422 MB**, an [open bug](../bugs/0.7/trim-reads-whole-mirror.md) |
| An archive that holds back 1.6 million entries | | 402 MB, and 243 CPU ms for a status |
| Two tablets move the same 400,000 tasks | | Archive 1,096 MB, tablets 553. A commit waits up to 0.64 s on the archive, and **2.1 s** on a tablet. |
| 30,000 retries of one tablet | | A tablet without the board downloads 1.3 MB of notices. |
| An archive with 4 GB of log | | 7.7 GB on disk. A backup takes 21 s, and a start without the database 60 s. |
| The upgrade from 0.6.0 with a million request ids | | 0.35 s on an archive, and 2.6 s and 247 MB on the tablet |
| One read, and eight at once, of an item with a million changes | | 303 and **1,928 MB** |
