# W2: the console deleted an item that had gained a field or another count

**Found by** an independent model tester of the console.

**How it showed.** Delete succeeded although the supply had been restocked since the form opened.

**Cause.** A precondition covers only the fields that it names, and no counts.

**Fix.** Delete sends the item's `version` tag.

**Test.** `stale-forms.test.js` of the console.

**Cost.** Not measured.
