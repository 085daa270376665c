# An attachment with a bad sector was never repaired, and flooded a live session

**Found by** an independent tester of the clients' features, on real nodes.

**How it showed.** Each read failed with `storage_failed`. A peer that requested it caused 12,626 error lines and 2.4 MB in 3 s.

**Cause.** Only a wrong checksum counted as damage. The withdrawal of an offer reset its count of failures.

**Fix.** A read error is damage too, and maintenance completes the file again if the error has passed. Failures outlast an offer, and delay further downloads.

**Test.** `progress/bad_sector_in_attachment_is_never_repaired` and `progress/bad_sector_in_attachment_floods_live_session`.

**Cost.** After one read error an attachment is not offered for up to a minute.
