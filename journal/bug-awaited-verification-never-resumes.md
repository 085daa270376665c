# A damaged board was not replaced through a relay with short windows

**Found by** an independent model tester of the fixes of sessions.

**How it showed.** A relay kept meeting a holder of 0.4.0 with a truncated board, and had windows of 30 kB with the archive for a snapshot of 80 kB. After 30 round trips the tablet behind it still lacked 11 items.

**Cause.** The holder completed the relay's partial verified snapshot, which made it unverified. The next window started again at the first item.

**Fix.** A relay stages no unverified piece on a verified partial snapshot, unless a device waits for that board or the history after the snapshot has expired (`find_partial_replacements`).

**Test.** `awaited_verification_never_resumes`.

**Cost.** Not measured.
