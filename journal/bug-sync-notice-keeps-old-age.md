# U3: the notice of a sync said "under a minute ago" for hours

**Found by** an independent model tester of the console.

**How it showed.** It contradicted the line below the board's name.

**Cause.** The age was part of a fixed text.

**Fix.** Each refresh of the status rewrites it.

**Test.** `sync.test.js` of the console.

**Cost.** Not measured.
