# A courier downloaded the transactions of its own boards twice

**Found by** a tester, on 0.6.0.

**How it showed.** A courier that stores a board took twice the bytes of that board's new values on an uplink.

**Cause.** Its catch-up had archived entries trimmed, without their dependencies. The stream of archived history then sent each again, whole.

**Fix.** Steps for a courier on an uplink have whole entries. An entry that is mostly on other boards stays trimmed, so that the courier's own boards do not wait for it. Less than half
of such an entry travels twice.

**Test.** `progress/courier_downloads_own_boards_twice`.

**Cost.** A courier is current after at most twice the bytes, plus 64 for each entry, and the sender reads those entries a second time. Not measured. A state transfer still precedes the
same history, since it makes the courier current sooner.
