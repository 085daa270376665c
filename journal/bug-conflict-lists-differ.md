# Devices with the same transactions listed different lost moves

**Found by** the project's own comparison of shared transfers, and reduced to a case by an independent model tester of the record of requests.

**How it showed.** A move lost, and the task was then concurrently deleted on and moved from the winning board. The archive listed the conflict with the next board as `winner`, and a tablet with every board listed none. Under load the lists differed in all 36 runs that compared them. The items were equal.

**Cause.** The mark of a lost move was set and cleared depending on the order in which slices arrived.

**Fix.** A slot has exactly the marks of the repairs whose winner is its own, which merge in any order. What the order of arrival proves is a separate flag, which stays on the device and ends with the next repair. A repair carries earlier marks over if their winner loses in turn. A compressed slot that displaces marks causes a repair. A mark that 0.4.0 has saved is hidden if the move's destination contradicts it.

**Left.** A device without that destination keeps a surplus mark of 0.4.0 until a user accepts it. Before a repair arrives, a holder of the source lists what it can infer.

**Test.** `closed_move_conflict_stays_on_archive`. The item model compares every device's list with that of a replay, and judges each mark against the tree of the moves. In 7 further runs of the tester's load, no lists differed.

**Cost.** A further repair if the first lacks a mark. Not measured.
