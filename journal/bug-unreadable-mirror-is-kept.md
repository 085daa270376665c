# A mostly unreadable mirror was never replaced

**Found by** an independent model tester of the fixes of recovery.

**How it showed.** The first 16 KiB of a small mirror were unreadable. After later damage to the state, every start failed. 0.4.0 has it too.

**Cause.** The copy to a new file reads the old one, which fails unless most pages are readable.

**Fix.** If three reads fail with `EIO` while `identity.pem` stays readable, the node writes the mirror anew from the database. A store in memory does not, since it is no durable copy.

A start that finds both files damaged at once still fails and changes nothing: it cannot tell that from an outage.

**Test.** `unreadable_mirror_is_kept`.

**Cost.** The new mirror lacks the device's archived transactions.
