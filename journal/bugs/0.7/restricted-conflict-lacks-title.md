# A conflict on a restricted board lacks its title

**Found by** an independent tester, by comparing ordinary and restricted boards under random operations.

**How it showed.** An item had a numeric `title` and a `name`. Its conflict had no title, unlike on an ordinary board.

**Cause.** The choice between the two fields was made on sealed values, which are all text.

**Fix.** It is made on the decrypted values.

**Test.** `answers/restricted_conflict_lacks_title`.

**Cost.** Not measured.
