# An attachment counted as archived although no archive had it intact

**Found by** an independent tester of the clients' features, on real nodes.

**How it showed.** A file that was added again after an archive's restore never travelled, and its author evicted it. An archive also confirmed a file
whose own copy was truncated.

**Cause.** Nothing cleared the flag `is_archived`, and relays passed it on. An archive confirmed from its index.

**Fix.** The flag belongs to the time of the latest addition, and an archive verifies its copy before it confirms an offer, also one in a bundle.
[The options](../../decisions/attachments.md) are in the decision.

**Test.** `safety/added_attachment_never_reaches_restored_archive`, `safety/archive_confirms_damaged_attachment`, and two tests in `node/attachments.rs`.

**Cost.** An archive reads its copy once for each device that still offers it. Not measured.
