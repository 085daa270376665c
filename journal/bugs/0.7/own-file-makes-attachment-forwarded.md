# A tablet's own file made its only copy `forwarded`

**Found by** an independent model tester of the clients, on real nodes.

**How it showed.** After the import of its own file, a tablet reported an attachment as "here and on a peer".

**Cause.** An import recorded the signer as a holder without comparing it with this device. An own attachment that returned after a restore also counted as another device's, so it could be evicted.

**Fix.** A device's own file records no holder. It lists the writer's own unarchived attachments, which return as `saved` and pinned.

**Test.** `answers/own_file_makes_attachment_forwarded`.

**Cost.** 16 bytes in a file for each such attachment.
