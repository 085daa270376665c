# A lost move had the title of another task with its id

**Found by** an independent model tester of the clients.

**How it showed.** A move lost to a delete, and the board reused the id. The conflict had the new task's title.

**Cause.** The title was looked up by the id that clients see.

**Fix.** The core lists each conflict with its item's key, and the title is looked up by that, for every kind of conflict.

**Test.** `lost_move_has_title_of_namesake`.

**Cost.** None.
