# U8: the console's search matched ids that it never shows

**Found by** an independent model tester of the console.

**How it showed.** "Mop up sector 41" found up to all 300 tasks.

**Cause.** `41` is part of many generated ids.

**Fix.** The console passes `skip_generated_ids`, with which such an id matches only as a whole.

**Test.** `boards.test.js` of the console.

**Cost.** Not measured.
