# Store format 6 and protocol 6

**Problem.** The field order of `State` and the variant order of `Event` were the format of releases 0.4.0 and 0.5.0, so nothing could be deleted from either.
The new merge rules delete much, and cannot sync with the old ones.

**Choice.** `migration/store5.rs` has frozen copies of those types and of the board mirror's records, and `convert5.rs` converts them, as for format 3.

- Each journal key and each record of the board mirror names its format. So both continue after released records while a full disk has no room for a save point or a new file.
- The mirror's records only gain variants, since that file is never converted.
- An origin's id is a hash of its stored form, so the conversion maps the ids.
- The repair of what 0.4.0 damaged is an event of its own, which a store of format 5 does not get again.
- Unlike that from format 3, the conversion keeps the boards, the writer table and the cached values, which include an archive's arrivals.

**What failed.** The state first got a new key. Every case that damages the state finds it by its key, and the old row needed a removal. A row with the version replaced that.

**Protocol.** All eight feature bits went, with the merged refill request, the separate one for tablets, and the snapshot pieces that ended at suffixes. Of 119 passing cases
with an old binary, 34 synced with it. Five had no other subject. In the others the released binaries write the same history, and the check follows the upgrade.
