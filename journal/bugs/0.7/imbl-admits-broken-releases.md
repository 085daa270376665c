# The manifest admitted releases of `imbl` whose `OrdMap::diff` skips changes

**Found by** the review of 0.6.0, by reading.

**How it showed.** It did not: the lock file has 7.1.0. An embedding crate has a lock file of its own, and live queries and repairs rely on `diff`.

**Cause.** The requirement was `7`.

**Fix.** It is `7.1`.

**Test.** None.

**Cost.** None.
