# U2: "Who has it?" listed tablets that do not show the task

**Found by** an independent model tester of the console.

**How it showed.** For a move with a draw, it listed the holders of the source and of the supply's board.

**Cause.** It asked for the holders of any board of the transaction.

**Fix.** An item's history asks for the holders of the board that has the item after the change, and names that board.

**Test.** `fleet-view.test.js` of the console.

**Cost.** Not measured.
