# Open: after a restore, a retry can commit again although its transaction has returned

**Found by** an independent model tester of the record of requests.

**How it showed.** A restored tablet got its own transaction back trimmed from a crew mate, and its client repeated the request. The `set` committed again and overwrote the mate's later edit. The draw was compensated.

**Cause.** Only a whole entry has the request hash. A trimmed entry, a state transfer and a snapshot have none, and the [compensation](bug-request-id-twice-after-restore.md) cancels only additions.

**Fix.** None yet. Two fixes were rejected without being built. Refusing every unknown `request_id` while own entries are not whole would refuse all writes of the console until the tablet reaches an archive. Matching the operations of a trimmed entry would drop a real second write with equal operations. Left to try: keep the hash in trimmed entries under a feature bit, at 6 bytes for each, or let the compensation write back the values that the copy overwrote.

**Test.** `retry_after_trimmed_return_reverts_edit`, an expected failure.

**Cost.** None.
