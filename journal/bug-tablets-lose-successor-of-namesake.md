# Open: without an archive, concurrent moves hide one of two tasks of 0.3.0 with one id

**Found by** a developer of items, in seeds of the namesake model beyond those that its test runs. The first is 3443, with no archive.

**How it showed.** A tablet moved one task away, and the other through a third board to the board that the first had left. Concurrently, another tablet moved the first task to that third board. Both stored all boards, and the second task was missing. Meetings with an archive brought it back. 0.4.0 loses the first task, and shows the second twice.

**Cause.** Not traced.

**Fix.** None, and no code was tried.

**Test.** `tablets_lose_successor_of_namesake`, an expected failure.

**Cost.** None.
