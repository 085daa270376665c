# Two kinds of separation could correct one task's values without end

**Found by** the item model, once it ran late separations, before they were released.

**How it showed.** An archive wrote one repair after another, which gave a task the values of two origins in turn.

**Cause.** The separation of a merged slot keeps the task that was created last, and the late separation kept the one with the winning move.

**Fix.** While the slot has the mark of a merge, both keep the same task.

**Test.** `devices_show_one_copy_with_every_edit`, in the workload `ReusedAcrossUpgrade`.

**Cost.** None.
