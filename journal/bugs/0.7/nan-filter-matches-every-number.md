# A NaN filter matched every number

**Found by** the review of 0.6.0, in its test of the bindings.

**How it showed.** `find_items` with a NaN listed each item whose field is a number.

**Cause.** Only queries checked their operands, and an undefined order counted as equality.

**Fix.** `list_items` has the same check.

**Test.** `test_a_filter_and_a_condition_refuse_them`

**Cost.** None.
