# W8: Rename or close overwrote a name that its user had not seen

**Found by** an independent model tester of the console.

**How it showed.** A concurrent rename was lost, and the notice called a closed board open.

**Cause.** Board updates had no precondition.

**Fix.** `PATCH /v1/boards/ID` takes `if_name` and `if_closed`. The form shows the change, and saves when submitted again.

**Test.** `stale-forms.test.js` of the console, and `tests/http/item_tags.rs`.

**Cost.** Not measured.
