# Open: a late edit of a separated task of 0.3.0 overwrites its namesake

**Found by** an independent model tester of the fixes of items.

**How it showed.** An archive separated two merged tasks with one id. An offline tablet's edit of one then changed the other.

**Cause.** From reading, not traced: `build_late_separation` does nothing once a separated slot exists, so ordinary repairs carry the value to the kept task.

**Fix.** None has been tried.

**Test.** `late_edit_overwrites_separated_namesake`, an expected failure.

**Cost.** None.
