# W7: a field that was added in the console got the wrong type

**Found by** an independent model tester of the console.

**How it showed.** The text `00412` became 412. A `priority` of 1 became text on a numeric board, and sorted above 5. An added `title` was dropped.

**Cause.** An existing editor kept its type silently, and the default type was Text.

**Fix.** A chosen type applies, or the form says why not. The default takes the field's type on the board, or else reads the value as the command line does. A number field refuses leading zeros.

**Test.** `items.test.js` of the console.

**Cost.** Not measured.
