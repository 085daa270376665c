# A peer in one long live session was never offered a second copy

**Found by** an independent model tester of the core.

**How it showed.** The only holder of an archive's own transaction was revoked, and no session began afterwards. When the archive lost its disk 20 days later, the transaction was lost.

**Cause.** Only a session's first poll made an offer.

**Fix.** A live session offers further entries without a holder once an hour. No message confirms these, so the archive still assigns a holder in the next new session.

**Test.** `regressions/safety/live_peer_gets_no_second_copy.py`.

**Cost.** One offer an hour for each live peer, while any entry lacks a holder. The first version limited it to 4 KiB on every link, so a tester of the fix lost a longer transaction.
