# An offered second copy delays a requested attachment

**Open.** Found by an independent model tester of the fix that offers long entries on uplinks, which caused it.

**How it shows.** Behind an offered entry of 900 kB, an attachment of 20 kB arrives in the 13th window of 60 kB instead of the first.

**Cause.** Attachments follow all streams, and so also the offered copies.

**Not fixed.** No code was tried. The fix stays, since the entry could be lost without it.

**Test.** `progress/offered_copy_starves_requested_attachment`, an expected failure.
