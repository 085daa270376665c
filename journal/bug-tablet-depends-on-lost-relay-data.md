# Open: a rebuilt tablet depends on a transaction that it has only relayed

**Found by** an independent model tester of the fixes to recovery.

**How it shows.** A device without boards relays an unarchived draw, joins another board at a crew mate, and loses its database. Its joins stay open, and the archive holds its commits back, until the draw returns or is written off. Release 0.4.0 passes the case.

**Cause.** The draw stays in the visible cut after the join. `exclude_lost_relay_data` lowers that cut only on a device without active boards, so `publish_lost_entries` makes the draw a dependency.

**Why it stays.** No fix was tried. Lowering the cut needs a proof that no lost entry is on an active board or in its causal past; otherwise its additions count twice when it returns. The boards' heads may give that proof, which has not been checked for snapshots and write-offs.

**Test.** `tablet_depends_on_lost_relay_data`, an expected failure.
