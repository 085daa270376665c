# A joined board lacked a repair that the tablet had written during a lost causal past

**Found by** the audit's campaign `damage` from 0.4.0, once, at a load of 130. Release 0.6.0 has it too.

**How it showed.** One tablet listed a task as pending for good, which both archives showed. Its slot had applied 17 slices, and theirs 18. The missing one was of the tablet's own repair, which its log had.

**Cause.** After damage, a tablet that waits for the causal past of its own transactions shows its new entries outside the visible cut. A join replayed those only on the boards on which they had been shown before.
A repair also has slices on boards that the tablet does not store. When the entry later entered the cut, it counted as applied.

*Wrong guess:* equal stamps. The missing value has the stamp of a concurrent move, by chance.

**Fix.** A join replays those entries on each board that it installs, and withholds that board from peers as it does the others.

**Left.** A board that 0.6.0 has already joined in this way stays so until the tablet leaves and joins it.

**Test.** `safety/joined_board_lacks_detached_repair`.

**Cost.** None measured. Such a tablet reads its waiting entries at each join, as before.
