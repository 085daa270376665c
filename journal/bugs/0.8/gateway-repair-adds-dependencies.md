# A gateway's repair made edits follow all that it cached

**Found by** `--relays-only` seed 483053, and by an independent tester on real nodes. No release had it.

**How it showed.** A tablet syncs with a gateway with `"relay":false`, or has a budget of 2 kB, and then edits. A crew mate holds that edit back through any number of meetings
with the author. It waits for an archived entry on one of its boards that the author never stored.

**Cause.** The first version of [derived repairs](../../decisions/derived-repairs.md) let a gateway write repairs. Like any entry, they followed all that their device had applied, which is the gateway's whole cache.
So did each later edit of a tablet that showed one, although relayed data must create no dependency.

**A wrong turn.** The seed was first put down to the checker, which knew no entry of a gateway. Recording those made it excuse the stall, and the guarantee got an exception. Both were reverted.

**Fix.** A gateway writes no repair, and tablets publish for it. Giving its repair only the heads of the task's boards would not do: it still follows the gateway's earlier repairs, on any board.

**Cost.** With 200 holders, 1,273 repair entries in place of 864, and 2,109 pending hours in place of 464. 0.7.0 has 8,300 and 3,189.

**Test.** `progress/gateway_repair_blocks_unrelated_edit`, and that seed with the unchanged checker.
