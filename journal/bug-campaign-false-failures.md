# T3: Simulated campaigns failed on four seeds in which the engine was right

**Found by** an independent model tester who ran new seeds of the simulator.

**A pending copy was rejected** (`--backlogs`, seeds 500133 and 500171). A tablet knew of a later move to a board that it does not store, and listed the earlier copy as pending, as the manual requires.
`check_item` took that for a copy on the wrong board. It now allows a copy that is only pending, if the task has concurrent operations and a move, has been on that board, and involves a board that the device lacks.

**Every copy of the set-up entry was destroyed** (`--relays-only`, seeds 500006 and 501077). That entry has no author in the scenario, so only archives store it, and the checker does not model its loss.
When `--archive-loss-hour` wipes the first archive, random faults no longer wipe or destroy the second. They still restore it.

**A third fault showed with duplicate ids.** The checker did not count an initial item whose board no operation on its id names. It now checks that board too.

**Tests.** `simulate/tests.rs` runs three of those seeds, and 20 of `--seasons`.

**Cost.** None for the engine.
