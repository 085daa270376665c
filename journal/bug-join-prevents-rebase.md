# K45: A stale tablet with an open join was still stale after a complete meeting with an archive

**Found by** an independent model tester of the clients' record.

**How it showed.** The meeting downloaded every snapshot, and the old boards showed nothing new.

**Cause.** The joined board was activated at the old cut, which dropped its snapshot. The rebase then needed that snapshot, and the session had already asked for it.

**Fix.** A stale device keeps the staged snapshot of a board that it joins.

**Tests.** `meetings/rebases.rs`, and the case `join_prevents_catch_up_by_snapshots`.

**Cost.** Not measured.
