# K46: a node did not start on a full disk

- **Found by** an independent model tester of storage.
- **Symptom.** Once the reserve was used up, each start failed, so nothing could be read.
- **Cause.** SQLite deletes its `-shm` file at a clean stop, and needs 32 KiB for it at a start.
- **Fix.** If that fails, the store opens with SQLite's `unix-excl` VFS, which keeps that index in memory.
  A stop keeps the space of `api-address`, without which clients could not find the node.
- **Test.** The regression cases `no_start_on_full_disk` and `no_api_address_on_full_disk`.
- **Cost.** In such a run no other process can open the database.
