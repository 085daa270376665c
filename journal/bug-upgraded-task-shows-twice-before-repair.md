# A task of 0.3.0 showed twice until an archive's repair arrived

**Found by** the model that fixed the successors.

**How it showed.** One move gave the task a birth, and concurrent moves took it away and back. Two tablets showed both copies until they met the archive.

**Cause.** The old slot then equals one that an unrelated task with the id has reached. Only a complete log tells them apart, which a tablet that knows of an archive does not keep.

**Fix.** Joining the copies without that proof would destroy the unrelated task. A tablet instead lists the copy with the earlier move as pending, unless their creates differ. The archive then joins them, or records that they are different.

**Test.** `upgraded_task_shows_twice_before_repair`.

**Cost.** One of two tasks that one transaction created with equal values can be pending until then.
