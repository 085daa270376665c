# A tablet whose archive fails queues again at the other

**Shown by** the run at full size on 0.7.0: with one archive killed at second 40, the last 1% had started first, and then waited over two minutes.

**Cause.** A request's rank began at its arrival. The session with the second archive is open from the start, but asks only when the first has failed.

**Fix.** A session's first catch-up ranks from the start of the session. No message changes. A wait time in the request would also cover a tablet that dials the second archive only after the failure, but
needs a field and trust in it. Home archives will need that.

**Cost and gain are not measured at scale.** The survivor's planners still have twice the work, which only deltas remove.

**Test.** `a_tablet_whose_archive_fails_precedes_the_tablets_that_connected_later` fails without the change.

The wait for an upload also returned from 2 MiB to 512 KiB, with the simulator's limit. No journal entry had a gain for the higher one. `progress/upload_keeps_catch_up_out_of_window` tests it.
