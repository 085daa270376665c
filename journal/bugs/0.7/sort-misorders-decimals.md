# Decimals in text sorted by their digits

**Found by** the review of 0.6.0, from public reports of other systems.

**How it showed.** `168.050` followed `168.2`.

**Cause.** `build_natural_key` read a fraction as an integer, and ignored a sign.

**Fix.** A number with one point is a decimal, and one with more points is a list of integers, like a version or an address. A leading `-` is a sign. So the version `1.10` now precedes `1.9`: it cannot be told from a decimal.

**Test.** `answers/sort_misorders_decimals_in_text` and `numbers_in_text_sort_by_value`

**Cost.** Not measured.
