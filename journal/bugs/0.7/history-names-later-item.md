# The console named a later item with the same id

**Found by** an independent model tester of the clients, on real nodes.

**How it showed.** After a task `t-1` had left a board and a new one had taken that id, a history said that the new task had moved.

**Cause.** The fix that names items by their titles read the title of whichever item has the id now.

**Fix.** Unless the id is generated, the console reads its history on that board. It names the item by its id if another may have had it: after a second arrival, or if the history has over 50 changes.

**Test.** "a history names an item by its id if another item has since taken that id", in the console's `names.test.js`.

**Cost.** One history request for each named item whose id is not generated. A task that has returned to its board is named by its id too.
