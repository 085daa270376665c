# Open: a device of 0.4.0 lets the succession of a task of 0.3.0 beat a later move

**Found by** the model that rewrote the separations, with random histories on real nodes.

**How it shows.** The task stays on the board of the earlier move, with all its values.

**Cause.** Release 0.4.0 deletes the old key above the later move, and does not pass that move on to the successor.

**Fix.** None has been tried. A [separation](bug-namesakes-exchange-operations.md) corrects the board only if two tasks have shared a slot. It could run for every task with a successor, at the cost of a search of the log for each of its changes.

**Test.** `succession_of_0_4_beats_later_move`, an expected failure.
