# The console stored a number as text in a numeric field with a repeated `n/a`

**Found by** an independent model tester of the clients.

**How it showed.** `acres` had 20 different numbers and `n/a` twice. New task saved 2 as text, which sorted above 119. Conversely, one number among distinct texts made a field numeric.

**Cause.** The forms took the type of the field's most frequent value.

**Fix.** A field is numeric if most of its distinct values are numbers. Otherwise it is text if it has over 50 distinct texts, or more than half as many as items. Otherwise the most frequent value decides, as before. The API gives no count per value, so this is an estimate for a mixed field with few distinct values. **Type** overrides it.

**Test.** "a repeated text in a numeric field, or one number in a text field, does not change its type", in `console/test/items.test.js`.

**Cost.** A field with one frequent text and two different numbers counts as numeric, and refuses a text until **Type** is Text.
