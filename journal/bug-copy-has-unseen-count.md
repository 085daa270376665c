# W5: the copy of a deleted supply got a count that the form never showed

**Found by** an independent model tester of the console.

**How it showed.** Save as a new item restored 40 after 30 had been drawn.

**Cause.** It copied the counts from when the form opened.

**Fix.** The form shows those counts for correction, and saves what it shows.

**Test.** `stale-forms.test.js` of the console.

**Cost.** Not measured.
