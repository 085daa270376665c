# A tablet keeps a board whose reopening and second closing arrive together

**Open.** Found by an independent model tester of the core, on real nodes. 0.6.0 has it too.

**How it shows.** A tablet has joined a closed board. One meeting brings a reopening and the next closing, and the tablet keeps the board for good.

**Cause.** A leave needs a flush that shows the board open.

**The attempt** is in c9c02920, e071dc4f and 574f6aaf. A kept board recorded the stamp of its closing, and a later reopening in the board's label counted as having shown it open. The case passed, but not after a state transfer.

**It was undone.** That stamp can be older than the join, and a tester made tablets leave boards that they should keep, which is worse:

| history | case |
|---|---|
| The first copy is an outdated holder's, and the reopening and the second closing precede the join. | `progress/earlier_second_closing_leaves_joined_board` |
| Release 0.6.0 has recorded a closing that the tablet listed before the join. A rename follows the upgrade. | `progress/rename_leaves_closed_board_after_upgrade` |

An exact rule needs the archives' latest closing at the time of the join, which an offline tablet does not have.

**Test.** `progress/second_closing_in_one_meeting_keeps_board`, an expected failure.
