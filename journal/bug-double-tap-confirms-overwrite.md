# A double tap on Save overwrote a value that its user had not seen

**Found by** an independent model tester of the fixes, who checked records of requests against the promises.

**How it showed.** A field changed while Edit was open. The first tap of a double tap was refused as stale, and the second, 200 ms later, overwrote the value. Only "Saved" remained.

**Cause.** A form ignored taps only after it opened. It took one at once after a refusal, and after the outcome of an earlier change, where a submission is a confirmation. Rename and Enter had the same defect.

**Fix.** Whenever a form is enabled again, it ignores taps and submissions until they pause for 500 ms or the user types. That is in `Form`, so it applies to every form and to each of its controls.

**Test.** `repeated-input.test.js` of the console: Edit, Rename and "Earlier change", each with taps and with Enter.

**Cost.** A form takes no tap for 500 ms after a message.
