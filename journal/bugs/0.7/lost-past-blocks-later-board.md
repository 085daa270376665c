# After a lost causal past, a tablet refuses writes on a board that was created later (open)

**Found by** a tester of [the refusal on incomplete boards](commit-after-damaged-log-hides-past.md), which causes it. Release 0.6.0 accepts the write.

**Shows as** `board_joining` on an active board, after the loss of the database and the board mirror, until a meeting returns the past of the tablet's last commit.

**Cause.** `find_incomplete_board` refuses each board of another creator whose heads the mirror lacks.

| rejected on paper | because |
|---|---|
| Exempt each board that the tablet has never stored | The lost past is transitive, and can have a write on that board. The commit would be shown without it (B4). `safety/lost_past_blocks_unstored_board` has that history: release 0.6.0 shows a count of 39 after draws of 3 and 1 from 40. |
| Exempt a board whose creation is later than the waiting entries | A plain creation has no entry, and a first name has no stamp. |

**Left to try.** A stamp of the creation in each snapshot, which all writes on the board exceed. A board whose stamp exceeds those of the waiting entries has no part of their past. That changes the protocol and the store.

**Test.** `progress/lost_past_blocks_later_board`, an expected failure.
