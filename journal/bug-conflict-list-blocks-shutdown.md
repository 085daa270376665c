# K62: a list of 50,000 conflicts could not be cancelled

**Found by** an independent model tester of stress.

**How it showed.** The archive still ran 90 s after SIGTERM.

**Cause.** Each conflict parsed all candidate transactions again, and no query could be cancelled.

**Fix.** Each transaction is described once. Queries of history and conflicts end at their next read of the log once their caller has gone or the node stops.

**Test.** `conflict_list_blocks_shutdown`, `a_cancelled_query_fails_at_its_next_read`.

**Cost.** Not measured.
