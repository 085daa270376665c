# U9: a crew whose move lost saw an id instead of the task's title

**Found by** an independent model tester of the console.

**How it showed.** The conflict showed 24 digits, and "device 2" as the mover.

**Cause.** The task's values had left for a board that the crew does not store.

**Fix.** The title is taken from the move in the log. The mover's name is not fixed: a tablet gets names only from certificates and reports, and no message gives it that of a device which it has not met. The index that it shows is true, and `ridgesync devices` resolves it. A fix needs a new message that spreads names through relays, which was not attempted.

**Test.** `conflicts.test.js` of the console. `unmet_mover_has_no_name` is expected to fail.

**Cost.** Not measured.
