# W4: a double tap or a further Enter committed a draw of 1

**Found by** an independent model tester of the console.

**How it showed.** The second tap hit the submit button of the form that the first had opened. Three presses of Enter drew twice.

**Cause.** A form took input at once, and closing it returned the focus to its button.

**Fix.** A form ignores taps, and Enter without input, for 500 ms. A submitted form does not return the focus.

**Test.** `repeated-input.test.js` of the console.

**Cost.** A form takes its first tap after 500 ms.
