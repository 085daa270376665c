# W6: the console drew below zero without a confirmation

**Found by** an independent model tester of the console, and its second form by one of the clients.

**How it showed.** Move showed "100 now" for a supply at 1. On a board of 299 supplies, Draw kept an old count too.

**Cause.** Only the chosen supply was read again, by a search for its id that returned at most 201 items.

**Fix.** A supply is read by identity, also when it is chosen. An unconfirmed draw carries the supply's `version`; if that fails, the form reads it again, and then asks or repeats the draw.

**Test.** `stale-forms.test.js` of the console.

**Cost.** After five changes of the supply during as many attempts, the user must submit again.
