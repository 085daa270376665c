# After a second write-off, an archive repaired one task without end

**Found by** a second independent model tester of the fixes to items, before they were released.

**How it showed.** Its meetings never ended, also after a restart.

**Cause.** A restored value has the arrival of the winning move. Once that move was written off and the restoration reissued, the value outranked every address to which a repair could send it, so it stayed stranded.

**Fix.** A repair addresses such a value just above its arrival. As a bound for other causes, a slot that stays due although its repair has changed nothing waits 48 hours for the next.

**Test.** `write_off_starts_endless_repairs`.

**Cost.** Not measured.
