# K27: a precondition passed on a withheld, outdated value

**Found by** an independent model tester of field use.

**How it showed.** A pending task of 0.3.0 listed `status` as missing, and a precondition on its old value committed.

**Cause.** `Precondition::check` had its own test for a missing field, which ignored minimum versions.

**Fix.** It uses the `missing_fields` that clients see.

**Test.** `precondition_matches_withheld_value`.

**Cost.** None.
