# The console's assignment form listed assigned boards as unchecked for a moment

**Found by** CI, where `assignments.test.js` once timed out on a button of the board list.

**How it showed.** For the duration of one request, the form showed each assigned board unchecked, and then replaced the list. The test's `uncheck()`
does nothing on an unchecked box, so the board stayed assigned, and the follower rightly kept it. CI's message was cut before the board's name, so
this is the likely cause of that run, not a proven one.

**Wrong guess.** The node was suspected, since a listener applies assignments up to 100 ms late. The test's steps over HTTP alone, with a random pause,
gave the right boards at the return of the sync in 280 of 280 runs, 80 of them with slow handshakes.

**Cause.** The checklist began its first search before the assignment had arrived.

**Fix.** The form creates the checklist once it has the assignment.

**Test.** "the form never lists an assigned board as unchecked" in `assignments.test.js`.

**Cost.** One request fewer.
