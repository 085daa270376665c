# K8: after a restore, a retry overwrote the edits that had followed its first commit

**Found by** an independent model tester of the record of requests.

**How it showed.** A restored tablet got its own transaction back trimmed from a crew mate, and its client repeated the request. The `set` committed again and overwrote the mate's later edit on every device.

**Cause.** Only a whole entry has the request hash. A trimmed entry, a state transfer and a snapshot have none, and the [compensation](bug-request-id-twice-after-restore.md) cancelled only additions.

**Fix.** Once the author holds both entries whole, it commits a *write-back*. That gives each field and location of the copy the latest value of any other transaction, unless a later write has replaced the copy's.
The values come from its log, from a record of what each request overwrote while own entries were shown without their hashes, and from every entry and state transfer that arrives later.
The write-back is dated like the copy, so it beats no edit that the copy had not beaten. It is an ordinary entry, which 0.4.0 applies.
The board mirror keeps those values: in a first version, a rebuild that lost trimmed entries wrote back an outdated one.
It covers `set`, `move`, `create`, `delete` and renames, also for a retry before any meeting. An item that a repeated `delete` has removed is created again.

Two other fixes were rejected. A hash in trimmed entries would add 6 bytes to entries of about 7, and miss state transfers, snapshots and senders of 0.4.0. Showing own entries only once they are whole would leave the retry as harmful as before.

**What remains.** Until the first entry is whole, the retry gets a new id and its values show. No fix exists: after a snapshot the device's state is the same whichever `request_id` the first transaction had, and it must accept a first request.
The author cannot write back what it never sees: an edit on a board that it does not store, or one that a snapshot brings between the retry and the return of the whole entry.
A repeated `create` of an item that the device already shows as deleted or moved away leaves a second item.

**Test.** `retry_after_trimmed_return_reverts_edit`, and `tests/meetings/repeated_requests.rs` with 200 random histories. `retry_after_trimmed_return_gets_new_id` is an expected failure.

**Cost.** One scan of the log when a repeated request is found, and a second read of each new entry while its values show. Not measured.
