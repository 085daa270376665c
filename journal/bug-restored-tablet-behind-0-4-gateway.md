# A restored tablet did not regain its own entries through a gateway of 0.4.0

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** The tablet synced only through that gateway. When the archive then lost its disk, an archived transaction had no copy left.

**Cause.** 0.4.0 skips the message `TabletRefillRequest`. It carries an ordinary `RefillRequest`, but keeps those of 16 devices for good and then refuses an archive's.

**Fix.** A peer of 0.4.0 gets the requests of all tablets as one `RefillRequest`, under the largest device id, so they take one of its slots. A device merges the open requests that it knows into the peer's version, and removes the entries that it has regained. Any relaying device of 0.5.0 closes a version that is 14 days old. A tablet with `"relay":false` is not sent the peer's version, so it replaces it; the other tablets add theirs again at their next meeting.

**Test.** `restored_tablet_behind_0_4_gateway`. `tablet_requests_block_0_4_refill` checks that an archive's request still finds a slot.

**Cost.** Not measured.
