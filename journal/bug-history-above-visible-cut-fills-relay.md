# K42: archived history above the visible cut was never evicted

**Found by:** an independent model tester of replication.

**Symptom:** A relay that was one edit behind on its own board held 5 MB against a budget of 1 MB, and refused a new edit for 10
days.

**Cause:** Eviction reached only the archived part of the visible cut.

**Fix:** If that is not enough, the relay also evicts the archived entries above it that count against the budget, oldest first.
Its own boards keep their coverage.

**Test:** `progress/archived_history_blocks_relay`.

**Cost:** Until it has caught up, the relay can download that history again in a later meeting. Not measured.
