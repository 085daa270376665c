# K44: one visitor made a gateway discard all its boards

**Found by:** an independent model tester of replication.

**Symptom:** After a meeting with a fresher tablet that had compacted its history, a gateway without an uplink served no join.

**Cause:** A stale gateway left every board before it had a source of new snapshots.

**Fix:** It keeps and serves its boards, and replaces them in one step as a tablet does. Meanwhile it carries later snapshots for
join requests like any relay. It drops all boards only after a write-off, or if a whole catch-up from an archive has left it
stale.

**Test:** `progress/visitor_empties_gateway`, and `tests/meetings/gateway_caches.rs`.

**Cost:** A stale gateway holds old and new copies of its boards, within the same budget. Not measured.
