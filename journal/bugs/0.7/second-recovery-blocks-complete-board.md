# A second recovery hid a detached commit, and blocked every board of another device

**Found by** reading [the refusal on incomplete boards](commit-after-damaged-log-hides-past.md), and then reproduced.

**Showed as** a count of 40 after an acknowledged draw of 1, and `board_joining` on boards that lacked nothing. The tablet had lost two files, made a detached commit, and then lost its write-ahead log. The loss of the database alone did no harm.

**Causes.** The recovery compared only the visible cut with that of the board mirror, so it did not continue from there, and the detached commit became a waiting one. And a detached commit had no record of its boards' heads.

**Fix.** `View::is_behind` also compares the detached commits. A detached commit mirrors the heads of its boards, together with what each of them lacks of the waiting transactions' past.

**Cost.** A mirror record with each detached commit, and a pass over the tablet's boards.

**Test.** `progress/second_recovery_blocks_complete_board`.
