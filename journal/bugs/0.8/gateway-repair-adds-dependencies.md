# A gateway's repair makes edits follow all that it caches

**Found by** `--relays-only` seed 483053, and by an independent tester on real nodes. 0.7.0 passes both.

**How it showed.** A tablet syncs with a gateway with `"relay":false`, or has a budget of 2 kB, and then edits. A crew mate holds that edit back through any number of meetings
with the author. It waits for an archived entry on one of its boards that the author never stored.

**Cause.** Since [derived repairs](../../decisions/derived-repairs.md) a gateway writes repairs. Like any entry, they follow all that their device has applied, which is the gateway's whole cache.
Each later edit of a tablet that shows one follows it. An archive's repairs have always done that, but the guarantees said that relayed data creates no dependency. That sentence now has an exception.

**Open.** It ends when the mate meets the gateway or an archive. Neither remedy was built:

| Remedy | Drawback |
|---|---|
| A gateway's repair depends only on the heads of the boards that it has read. `apply_commits` must then add its dot to the gateway's dependencies, and not replace them. | It still follows the gateway's earlier repairs, on any board. So it needs a writer for each group of boards, or remains partial. |
| A gateway writes no repair, and tablets publish for it as for a device without boards. | It restores the sentence. But all live tablets of a gateway publish at once, so `tablets_repeat_repairs` fails unless the gateway picks one of them. |

**Test.** `progress/gateway_repair_blocks_unrelated_edit`, an expected failure. The simulator's checker excuses it, since it [knows those repairs](../../decisions/changed-tests-0.8-repairs.md).
It does not know their predecessors, and `fleet run` records none of them, so either can report such a stall as undelivered.
