# K8: after a restore, a retry overwrote the edits that had followed its first commit

**Found by** an independent model tester of the record of requests.

**How it showed.** A restored tablet got its own transaction back trimmed from a crew mate, and its client repeated the request. The `set` committed again and overwrote the mate's later edit on every device.

**Cause.** Only a whole entry has the request hash. A trimmed entry, a state transfer and a snapshot have none, and the [compensation](bug-request-id-twice-after-restore.md) cancelled only additions.

**Fix.** While a device shows own entries without their hashes, it records what each request overwrites. Once it has them whole and finds a request twice, it commits a *write-back*:
an entry that gives each field and location of the retry its earlier value, with the successor of the retry's stamp. So it beats only what the retry has beaten. Items keep their births.

A retry is undone whole or not at all. It stays, as in 0.4.0, and with it the other retries on its items, if:

- it has created an item. A delete would also remove a concurrent create with the same birth, and the edits of users who took the item for real;
- the log has a write that it has beaten and that the device did not show, or a replaced value was pending or came from an unrecorded retry;
- it has moved or deleted an item without a birth, or another item has taken the freed id;
- the replaced values exceed 8 MiB, or a rebuild after damage has lost the records.

Three ways to remove the cause were rejected. A hash in trimmed entries would add 6 bytes to entries of about 7, and miss state transfers, snapshots and senders of 0.4.0.
The meeting that returns a trimmed entry cannot bring it whole, since the peer has no more. A request that cannot be checked cannot be dated earlier, since a first request must beat what its device shows.

**What remains.** Until the first entry is whole, the retry gets a new id and its values show. No fix exists: after a snapshot the device's state is the same whichever `request_id` the first transaction had, and it must accept a first request.
An [archive undoes](bug-retry-beats-unseen-edits.md) most retries that the device leaves.

**Test.** `retry_after_trimmed_return_reverts_edit`, and `tests/meetings/repeated_requests.rs` with 300 random histories; 8,000 passed once. `retry_after_trimmed_return_gets_new_id` is an expected failure.

**Cost.** One scan of the own entries when they have returned, and one of the log if a request was repeated. Not measured.
