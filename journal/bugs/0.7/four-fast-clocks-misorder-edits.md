# Four fast clocks misordered later edits

**Found by** the review of 0.6.0, on real nodes.

**How it showed.** After four clocks with falling leads had written a field, an edit from a right clock beat one that was made three days later.

**Cause.** The stamp was full. The earlier edit merged its last two elements, and the later one did not need to.

**Fix.** A stamp holds [33 elements of any size](../../decisions/long-stamps.md).

**Test.** `safety/four_fast_clocks_misorder_edits`, and `stamps_beyond_128_bits_compare_like_lists`.

**Cost.** Not measured.
