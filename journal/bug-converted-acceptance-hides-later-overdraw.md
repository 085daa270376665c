# The conversion of an acceptance of 0.4.0 hid a later overdraw

**Found by** an independent model tester of the fixes of items, before they were released.

**How it showed.** The accepting device had seen a stamp from a fast clock. After the upgrade, no device listed a concurrent overdraw to the same count.

**Cause.** The first [conversion](bug-upgrade-reopens-accepted-conflict.md) took a lower entry stamp for proof that the acceptance had followed the draw.

**Fix.** The archive walks the dependencies of the acceptance.

**Test.** `converted_acceptance_hides_later_overdraw`.

**Cost.** Not measured.
