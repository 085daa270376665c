# Open: a task of 0.3.0 shows twice until an archive's repair arrives

**Found by** the model that fixed the successors.

**How it showed.** One move gave the task a birth, and concurrent moves took it away and back. Two tablets showed both copies until they met the archive.

**Cause.** The old slot then equals one that an unrelated task with the id has reached. Only a complete log tells them apart, which a tablet that knows of an archive does not keep.

**Fix.** None. A tablet that joined the copies without that proof would destroy the unrelated task. Listing one as pending has not been tried.

**Test.** `upgraded_task_shows_twice_before_repair`, an expected failure.

**Cost.** None.
