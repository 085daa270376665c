# An archive's memory for each session exceeded its limit by chance

**Found by** CI, as one failure of `season/archive_load`: 10.1 MB for each session from 4 to 12, against 10.

**Cause.** A heap profile of 12 sessions had 156 MB at its peak, of which over 70 MB belonged to the eight planners: their selections of entries and their differences. Four sessions use four planners, so
the case also measures four more planners, and how far they overlap.

**Partial fix.** Beyond four planners, each needs three sessions.

| planners for 12 sessions | MB for each further session, three alternating runs of development builds | last tablet current, s |
|---|---|---|
| 8 | 9.8, 8.9, 9.6 | 11.3, 10.2, 11.4 |
| 6, which was too close | 7.0, 8.8, 7.6 | 11.4, 10.7, 10.8 |

With four planners, three runs of a release build on a loaded machine had 7.6, 8.4 and 5.8 MB. *Wrong guess:* that the planners were nearly all of the growth. The rest was not attributed, so the margin was still only about 2 MB.

**Second step.** Beyond three planners, each now needs four sessions. Relay data is no part of the growth: 12 sessions peaked at 223 MB without it, and at 224 MB with it.
Of 153 MB live at that peak, about 50 belonged to the planners. Reserving a plan's memory (catch-up-reads-whole-backlog.md) left the growth at 7.4 and 7.8 MB.
With the archive restricted to three cores, which gives it three planners, the growth was 3.6 and 4.1 MB in two runs. The changed constants themselves were not measured.

**Test.** That case, and `the_number_of_planners_follows_the_number_of_sessions`.

**Cost.** Between 4 and 63 sessions, a response can wait for three others.
