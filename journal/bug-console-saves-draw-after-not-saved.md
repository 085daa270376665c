# The console said "Not saved", and then saved that draw

**Found by** an independent model tester of the clients, before any release had it.

**How it showed.** A supply changed while a slow node held a draw. The user closed the form and opened another, which said "Not saved". The draw was saved a moment later, so repeating it drew twice.

**Cause.** A draw whose supply has changed is sent again. Each attempt was a write of its own, and a later form or another tab waited only for the first.

**Fix.** All attempts are one write with one `request_id`. A later form waits for the last, and another tab's cancellation also refuses those that follow.

**Test.** `repeated-input.test.js` of the console, in one tab and in two.

**Cost.** None.
