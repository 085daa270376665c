# A late edit of a separated task of 0.3.0 overwrote its namesake

**Found by** an independent model tester of the fixes of items.

**How it showed.** An archive separated two merged tasks with one id. An offline tablet's edit of one then changed the other. A late move or delete also reached the wrong task.

**Cause.** The late operation names the old key, which the other task has kept, and an archive separated a key only once.

**Fix.** A separation leaves a tombstone on the old key that names the separated task. At each change of such a slot, an archive traces both tasks through its log. It gives the separated one its late
edits, moves and deletes, and the other its own values back. If a late move or delete has taken the old key along, that key is deleted and the other task gets a birth too.

**Test.** `late_edit_overwrites_separated_namesake`, and `tests/items/separations.rs`.

**Cost.** An archive reads its log at each start, and at each change of a task that has kept such a key. Not measured.
