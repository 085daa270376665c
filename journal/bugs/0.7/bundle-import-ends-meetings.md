# A bundle that did not fit the disk ended every meeting

**Found by** an independent model tester of the core, before the release of the [fallback](../../decisions/fallback.md).

**How it showed.** A tablet with a disk of 28 MiB had stored a bundle of 6 MB for a join. Each later meeting ended with a full disk, and no edit of its active board arrived, although 15 MB were free.

**Cause.** Each session imported the complete bundle in its first poll. The failed write also rolled back the record of the import, and the session then asked for nothing.

**Fix.** Only a session that has brought a part of the bundle imports it at once. Any other first ends its urgent responses. That needs no record of the failure, so it also holds after a restart.

**Rejected.** Giving up the bundle at the first failure costs days if the disk is full only for a moment. Always importing late fails where prefetched snapshots fill each window.

**Cost.** Until the bundle fits or its request times out, each meeting still ends with a full disk, after the edits have arrived.

**Test.** `progress/bundle_import_ends_every_meeting`.
