# A rebuilt tablet depended on a transaction that it had only relayed

**Found by** an independent model tester of the fixes to recovery.

**How it shows.** A device without boards relays an unarchived draw, joins another board at a crew mate, and loses its database. Its joins stay open, and the archive holds its commits back, until the draw returns or is written off. Release 0.4.0 passes the case.

**Cause.** The device was a gateway, so the draw stays in its visible cut after the join. `exclude_lost_relay_data` lowered that cut only on a device without active boards, and `publish_lost_entries` made the draw a dependency.

**Fix.** It also lowers the cut beside active boards, if the lower cut has their heads and the pending dependencies. Those follow all that the boards show, so no lost entry is on them. It does not while a board is unverified or shows a written-off entry.

**Open.** If the tablet has also lost an entry that it shows, it cannot tell whether that one follows the draw, and depends on both. Two changes were considered, and no code was tried. Depending only on the entries that are known to be followed makes an operator write off a lost chain in two rounds. Lowering the cut when a gateway joins changes every such join, while sessions run.

**Test.** `tablet_depends_on_lost_relay_data`, and `a_former_gateway_that_loses_its_log_counts_each_addition_once`, which passed 3,000 seeds. `lost_edit_keeps_relay_dependency` is an expected failure.

**Cost.** A tablet's rebuild walks its unarchived entries once. Not measured.
