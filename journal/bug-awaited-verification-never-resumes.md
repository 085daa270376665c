# Open: a damaged board is not replaced through a relay with short windows

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** A relay kept meeting a holder of 0.4.0 with a truncated board, and had windows of 30 kB with the archive for a snapshot of 80 kB. After 30 round trips the tablet behind it still lacked 11 items.

**Cause.** Read from the code: `collect_awaited_boards` includes the requests for verified snapshots. Such a request therefore protects the unverified copy, and `DeferredPieces` drops each cut response.

**Fix.** None, and none has been tried. Left to try: defer only for joins, and let no peer of 0.4.0 complete a verified partial snapshot.

**Test.** `awaited_verification_never_resumes`, an expected failure.

**Cost.** None.
