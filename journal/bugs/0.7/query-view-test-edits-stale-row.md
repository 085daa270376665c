# A console test edited a row before its last move had arrived

**Found by** repeated runs of the console's tests under load, in one of four.

**How it showed.** In "a crew follows its open tasks across boards", the edit form did not close.

**Cause.** By reading, a fault of the test. It moves a task back and forth 21 times, and waited for titles that every second move gives. So it could open the form on an
earlier location, and the node rightly refuses that edit.

**Fix.** The test renames another task after the last move, and waits for that title too.

**Test.** That test, in `query-view.test.js`.

**Cost.** None.
