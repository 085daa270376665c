# A catch-up took two to three times its backlog in memory

**Found by** the review of 0.6.0. A relay peaked at 1,290 MB for one catch-up of 400 MB, and an archive at 7.0 GB for eight tablets that lacked the same 500 MB.
The documented limit is 512 MiB.

**Cause.** A plan copied all its entries, and only then compared their length with the limit. Planners that ran at once each saw the same free memory.
Resumed and shared transfers, relay data, the history of a join and trimmed history without a known cut had no limit at all.

**Fix.** The history's index has the length of each slice, so a plan reserves its memory in one atomic step before it reads a body. A response that does not fit reads its
entries in batches while it is sent. [catch-up-memory.md](../../decisions/catch-up-memory.md) has the options, the figures and the cost.

**Tests.** `progress/catch_up_reads_whole_backlog`, `meetings::catch_up_memory`, and `entries_that_were_removed_or_trimmed_after_their_listing_are_not_read`.
A quarter of the simulator's seeds read every response above 1 KiB in batches.
