# A compensation cancelled the draw on a supply that 0.3.0 had replaced twice

**Found by** an independent model tester of the fixes of retries.

**How it showed.** A tablet drew from the live supply, was restored, and repeated the draw on the earlier one. The draw counted zero times.

**Cause.** The copies were ordered by their births and then their bytes. Supplies of 0.3.0 have no birth, and the bytes start with the low bits of the incarnation.

**Fix.** The incarnation is part of the order.

**Test.** `regressions/safety/retry_cancels_draw_on_upgraded_supply.py`.

**Cost.** None.
