# A stale tablet ignored the snapshot that its live crew mate had fetched for it

**Found by** an independent model tester of the core.

**How it showed.** The tablet was still stale 30 s after the mate had met the archive.

**Cause.** A session replaced a blocked snapshot at once only if the peer showed that board. A carried one waited for an interval that grows to 300 s.

**Fix.** In each round the tablet also asks a relay for those snapshots that add an archived entry to its staged ones, which cannot repeat a download.

**Test.** `live_tablet_ignores_carried_snapshot`.

**Cost.** One more request per round while a snapshot is blocked.
