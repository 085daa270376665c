# An offered second copy delays a requested attachment

**Found by** an independent model tester of the fix that offers long entries on uplinks, which caused it.

**How it showed.** Behind an offered entry of 900 kB, an attachment of 20 kB arrives in the 13th window of 60 kB instead of the first.

**Cause.** Attachments follow all streams, and so also the offered copies.

**Fix.** A tablet requests offered copies only after the peer has answered its users' requests for attachments. Ordering them at the sender is not enough: the copies fill a short window
during the two round trips that precede an attachment's first byte.

**Cost.** On a tablet with an open request, a second copy waits for those round trips and that attachment. An attachment that is requested while a copy arrives still waits for that meeting's end.

**Test.** `progress/offered_copy_starves_requested_attachment`.
