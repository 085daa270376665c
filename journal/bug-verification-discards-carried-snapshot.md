# A relay discarded the snapshot that a joiner waited for

**Found by** an independent model tester of the fixes.

**How it showed.** A relay carried a snapshot from a holder of 0.4.0, and had a short window with an archive on each trip. The join was still open after 20 round trips.

**Cause.** [An earlier fix](bug-upgrade-never-heals-behind-courier.md) made relays replace their unverified snapshots. The first verified piece discarded the complete snapshot, and the holder completed it as unverified again.

**Fix.** If a device waits for the snapshot, the session buffers the verified pieces, and stages them only when the last has arrived.

**Test.** The case `verification_discards_carried_snapshot`.

**Cost.** That replacement does not resume while the device waits, so each shorter window repeats its bytes, ahead of the archived entries of unrequested boards. Not measured.
