# K11: after a kill, a retry was acknowledged without a sync

- **Found by** an independent model tester of storage.
- **Symptom.** A power loss then removed the acknowledged transaction.
- **Cause.** A start replayed the write-ahead log from the page cache, and a repeated `request_id` writes nothing.
- **Fix.** A start syncs a log that is not empty, and completes and syncs the mirror, before it shows anything.
- **Test.** The regression case `retry_acknowledged_without_sync`.
- **Cost.** Not measured.
