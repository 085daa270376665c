# Edit did not follow a task from a board that was closed or left

**Found by** an independent model tester of the clients.

**How it showed.** While a crew edited a task, the dispatcher moved it and closed its old board. The form said "This device no longer stores the board", and the input could not be saved, as with 0.4.0.

**Cause.** The form looked for the task only after `item_not_found` and `precondition_failed`.

**Fix.** It also looks after `board_closed`, `board_not_replicated` and `board_joining`, and follows a task that is on another board. A task of 0.3.0 is still not found without its old board, since only that board's keys identify it.

**Test.** "Edit follows a task whose board has been closed or left" in `stale-forms.test.js` of the console.

**Cost.** One more request after such a refusal.
