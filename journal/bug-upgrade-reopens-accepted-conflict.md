# An overdraw that was accepted under 0.4.0 with a slow clock was listed once more

**Found by** an independent model tester of the fixes of the clients, before they were released.

**How it showed.** After the upgrade every device listed the accepted conflict again.

**Cause.** The fix of [K66](bug-acceptance-hides-later-conflict.md) lets an acceptance of 0.4.0 hold up to the stamp of its field. With a clock that is behind the draw, that is the wall time and not the entry's stamp. The slot then equals one after an acceptance, a restock and a new overdraw, which must be listed.

**Fix.** An archive, or a tablet that knows of none, searches its log for such a conflict. If the conflict's later writes are all in the causal past of the acceptance, a repair writes the acceptance in the present form.

**Left.** A tablet lists the conflict until that repair reaches it.

**Test.** `upgrade_reopens_accepted_conflict`, and `upgrade_hides_later_overdraw` for the opposite fault.

**Cost.** While a conflict is open whose id was accepted under 0.4.0, an archive reads its log at each start and each change of that board's properties. Not measured.
