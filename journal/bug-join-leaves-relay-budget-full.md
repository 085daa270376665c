# The entries of a joined board stayed counted as relay data

**Found by:** an independent model tester of the core.

**Symptom:** A courier that joined the board whose entries filled its budget carried no further edit in 10 days without an
archive.

**Cause:** The byte counts depend on the replica set, and were counted again only after an eviction.

**Fix:** A join or leave marks them, and the next maintenance or full budget counts them again. So does the first maintenance
after an upgrade.

**Test:** `progress/join_leaves_relay_budget_full`.

**Cost:** One scan of the log and one save point within a minute of a join or leave. Not measured.
