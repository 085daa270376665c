# K8: after a restore, a retry overwrote the edits that had followed its first commit

**Found by** an independent model tester of the record of requests.

**How it showed.** A restored tablet got its own transaction back trimmed from a crew mate, and its client repeated the request. The `set` committed again and overwrote the mate's later edit on every device.

**Cause.** Only a whole entry has the request hash. A trimmed entry, a state transfer and a snapshot have none, and the [compensation](bug-request-id-twice-after-restore.md) cancelled only additions.

**Fix.** While a device shows own entries without their hashes, it records what each request overwrites. Once it has them whole and finds a request twice, it commits a *write-back*:
an ordinary entry with the values that the copy overwrote, if they are later than the first commit and the copy's still show. It is dated like the copy. An item that a repeated `delete` has removed is created again.

A hash in trimmed entries was rejected: it would add 6 bytes to entries of about 7, and miss state transfers, snapshots and senders of 0.4.0.

**What remains.** Until the first entry is whole, the retry gets a new id and its values show. No fix exists: after a snapshot the device's state is the same whichever `request_id` the first transaction had, and it must accept a first request.
An edit that the device did not show at the retry still loses to it, as after a retry before any meeting. Writing those back from the log [lost data, and was undone](bug-write-back-loses-edits.md).
A repeated move stays if its task has been edited since, and a repeated `create` of an item that is shown as deleted or moved leaves a second item.

**Test.** `retry_after_trimmed_return_reverts_edit` and `tests/meetings/repeated_requests.rs`. `retry_after_trimmed_return_gets_new_id` and `retry_before_meeting_reverts_edit` are expected failures.

**Cost.** One scan of the own entries for each second in which a request was repeated. Not measured.
