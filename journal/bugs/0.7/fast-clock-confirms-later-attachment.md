# A lost copy confirmed a later addition of an attachment

**Found by** an independent tester, on real nodes.

**How it showed.** A file was added under a fast clock, and a restore of the archive lost it. When it was added again, it counted as archived, nobody offered it, and it was evicted.

**Cause.** An author without a copy took `added_s` from its clock, and the greater `(added_s, is_archived)` won. So the outdated pair of a crew mate marked the new addition as archived.

**Fix.** Each addition has an id, and a confirmation counts only for that id. An author keeps its id until it is confirmed. A file with a damaged header gets a new one, where any confirmation used to cover it.

**Test.** `safety/fast_clock_confirms_later_attachment`.

**Cost.** By the format, 4 bytes in each offer. A relay or a reply file carries one addition of a file at a time, so each further author of the same bytes can need another round trip for its confirmation. Not measured.
