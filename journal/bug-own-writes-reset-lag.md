# A tablet that kept writing never noticed that it stayed behind

**Found by** an independent model tester of the fixes of joins.

**How it showed.** Behind two relays that lacked an edit's history, a tablet that committed once per round trip had not asked for snapshots after 30.

**Cause.** A lag counted as closed once the tablet showed as many archived entries as were known at its start. Its own later entries made up that number.

**Fix.** The lag stays open until the tablet shows the archived cut of its start.

**Test.** `own_writes_reset_lag`.

**Cost.** One more cut in the state.
