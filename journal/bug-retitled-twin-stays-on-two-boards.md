# A task of 0.3.0 with a twin stayed on two boards, or survived its delete

**Found by** an independent tester of the fixes of items.

**How it showed.** Its title had been edited, and one of two concurrent operations gave it a successor. 0.4.0 does not have it.

**Cause.** Only initial values told the two creates apart, so the archive could not prove that the successor was of the same task.

**Fix.** Of several creates that fit, the one counts from which a chain of moves leads to the arrival, unless a write-off has broken such a chain.

**Test.** `retitled_twin_stays_on_two_boards` and `retitled_twin_survives_delete`.

**Cost.** Not measured.
