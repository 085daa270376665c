# A commit on an archive waited seconds for the merge of an upload

**Found by** a tester of 0.6.0's limits. Two tablets moved the same 160,000 tasks, and a client committed on the archive while the second uploaded.

**How it showed.** The slowest commit took 7 s, and 3.5 s with 40,000 tasks.

**Cause.** A step of the visible cut was bounded at 8,192 entries, whatever their length. Nothing was repaired or flushed before the last step. A commit needs both, so it waited for the whole upload.

**Fix.** An archive's step is bounded in bytes too. After 256 KiB for each device whose entries wait, it repairs and flushes before it continues. journal/decisions/batched-repairs.md has the options.

| slowest commit on the archive, s, at a load of 50 on 32 cores | before | after |
|---|---|---|
| 40,000 conflicts, a commit every 50 ms | 2.19, 2.51 | 0.23, 0.17 |
| 40,000, one every second | 1.80 | 0.19 |
| 160,000, one every 50 ms | | 0.20, and 0.38 at a load of 100 |
| 160,000, one every second or half second | | 0.65, 0.48 |

**Test.** `an_archive_repairs_and_flushes_a_long_upload_in_parts` and `an_archive_repeats_no_repair_that_ends_a_long_upload` in `meetings/long_steps.rs`.

**Cost.** A flush for each part. The archive's CPU time for that meeting was 5.7 to 7.0 s, against 6.7 to 7.5 s before, together with the faster repairs.

**Left.**

- In the run with 0.48 s, no commit took over 0.2 s until the archive had repaired all conflicts. The two slower ones followed, and were not traced. The tablet's own repairs arrive then, and an upload with repairs is not divided.
- In a burst of many uploads a commit waits for one batch, whose longest step took up to 0.9 s.
- Tablets do not divide their merges. In these runs a commit on a tablet waited up to 2.2 s with 40,000 conflicts, and 7.3 s with 160,000.
