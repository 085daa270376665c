# A tablet kept a board whose reopening and second closing arrived together

**Found by** an independent model tester of the core, on real nodes. 0.6.0 has it too.

**How it showed.** A tablet had joined a closed board. One meeting brought a reopening and the next closing, and the tablet kept the board for good.

**Cause.** A leave needed a flush that showed the board open.

**Fix.** A board that is kept since it was first shown closed records the stamp of that closing. A later reopening in the board's label then counts as having shown it open.

A later tester showed that a board which was kept since 0.6.0 had no such stamp. It now takes that of the flushed board (`progress/upgraded_tablet_keeps_board_after_second_closing`).

**Left.** A state transfer brings only the second closing, which the tablet cannot tell from a concurrent one. It then keeps the board, which is the safe side. `progress/second_closing_in_state_transfer_keeps_board` is its expected failure.

**Test.** `progress/second_closing_in_one_meeting_keeps_board`.

**Cost.** If the first copy is older than a reopening and a second closing that both precede the join, the tablet now leaves the board. It did so before only if they arrived apart.
