# Open: an overdraw that was accepted under 0.4.0 with a slow clock is listed once more

**Found by** an independent model tester of the fixes of the clients.

**How it showed.** After the upgrade every device listed the accepted conflict again. A second acceptance closes it for good.

**Cause.** The fix of [K66](bug-acceptance-hides-later-conflict.md) lets an acceptance of 0.4.0 hold up to the stamp of its field. With a clock that is behind the draw, that is the wall time and not the entry's stamp.

**Fix.** None. The slot has neither the entry's stamp nor any mark of that case, so it equals the slot after an acceptance, a restock and a new overdraw, which must be listed. Only an archive's log could tell them apart; writing new acceptances from there has not been tried. The fix of K66 stays, since hiding a new overdraw is worse than repeating an old one.

**Test.** `upgrade_reopens_accepted_conflict`, an expected failure.

**Cost.** None.
