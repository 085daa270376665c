# On a slow node, the console saved a new field with the wrong type

**Found by** the model fixer of the clients, while looking for races in the console's tests.

**How it showed.** With the board's field list delayed by 2 s, Edit saved `1.50` as text in a number field, and `7` as a number in a text field.

**Cause.** The form accepted a new field before it had loaded the board's types.

**Fix.** "New field" is disabled until that request has ended. If it fails, the value still decides the type.

**Test.** "an added field has the chosen type, or else that of the board or of its value", in `console/test/items.test.js`.

**Cost.** Not measured.
