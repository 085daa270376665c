# Open: a late move or create that beats an expired delete needs an archive

**Found by** the model that fixed the expiry.

**How it showed.** The task is pending, or the supply lacks its older fields, until an archive restores them.

**Cause.** The late author never had the value, and the holder has evicted it.

**Fix.** None keeps both promises. Take a holder that joined after the expiry, and an author that was offline since before the edit. If the join omitted the values of deleted items, as promised, neither device has the value. Keeping it only on earlier holders makes devices with equal transactions differ. A trial of the design review without expiry failed both checks of a join's bytes. The expiry stays, since it loses nothing.

**Test.** `late_move_waits_for_expired_value`, an expected failure.

**Cost.** None.
