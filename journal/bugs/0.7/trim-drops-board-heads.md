# After a trim of the mirror, a lost causal past blocked boards that lacked nothing

**Found by** a tester of [the refusal on incomplete boards](commit-after-damaged-log-hides-past.md), which caused it.

**Showed as** `board_joining` on an untouched, active board, after a trim, a commit and the loss of the database and the board mirror.

**Cause.** The trim dropped the run's only complete record of the boards' heads. Later records list only changes.

**Fix.** A trim appends one record with the heads that the replica has last mirrored. A first version folded the records of the file. It was dropped unbuilt, since it read the whole mirror into memory.

**Left.** After a start or a roll-back the replica has no such heads until its next commit that has dependencies. A trim in between appends none, so a recovery before that commit can still refuse writes on more boards than necessary.

**Test.** `progress/mirror_trim_drops_board_heads`.

**Cost.** One record of up to 4,096 boards and heads in each trim.
