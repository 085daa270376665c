# A tablet listed a repaired move as lost for good

**Found by** an independent model tester of the core.

**How it showed.** Two branches ended on one board and lost. The winner's author moved the task on before it got them, and was then alone in listing the second.

**Cause.** Its slot flagged that move as unreported. The repair's mark had the stamp of the first, and only an equal key removed a flag.

**Fix.** A mark also removes the flags of the higher, losing keys of its board, which it stands for.

**Test.** `repaired_loss_stays_on_mover`.

**Cost.** None.
