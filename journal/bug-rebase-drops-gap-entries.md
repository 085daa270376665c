# K52: A stale tablet kept dropping the entries that its snapshots needed

**Found by** an independent model tester of replication.

**How it showed.** A catch-up of 350 kB had not ended after 40 short windows and 2.8 MB.

**Cause.** The entries that bring snapshots from different windows to one cut counted as held back, and `limit_backlog` dropped them above 4,500.

**Fix.** A rebase is one step, so its entries are those of a step that is still downloading (`collect_rebase_dots`). They are kept, and count in `partial_step_count`.

**Test.** The case `stale_tablet_drops_gap_entries`.

**Cost.** Their disk space until the rebase ends. Not measured.
