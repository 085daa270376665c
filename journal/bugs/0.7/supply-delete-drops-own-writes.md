# The delete of a supply dropped its transaction's `add` and `set`

**Found by** an independent model tester of the core, with a model of births, and then on real nodes. Release 0.6.0 has it too.

**How it showed.** One transaction drew a supply down, set its status and deleted it. A concurrent, later create beat the delete, and every device showed the old count and status. The history lacked both writes.

**Cause.** `Draft::to_delete` kept the written fields only for a task. The delete of a supply had no payload.

**Fix.** That delete has the fields and deltas of an update as its extension, and then also an incarnation. The codec has an eighth kind of operation for it, so other deletes keep their bytes.
The comparison of repeated requests still ignores the writes of a delete, since the first commit can be from 0.6.0.

**Left.** What earlier releases have committed stays without those writes, which no device has stored (`safety/released_supply_delete_lacks_own_writes`, an expected failure). A transaction that creates and deletes one item has no effect at all, as for a task.

**Test.** `safety/supply_delete_drops_own_writes`.

**Cost.** The bytes of the writes that were dropped.
