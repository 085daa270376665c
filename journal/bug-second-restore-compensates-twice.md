# Open: after a second restore, a repeated draw can count zero times for a while

**Found by** a fixer's run of an independent checker of the record of requests, with 20 restores.

**How it showed.** A request had committed twice. Some devices showed its addition twice, then once, then not at all, and then once again.

**Cause.** The tablet was restored again, got both commits back without their [compensation](bug-request-id-twice-after-restore.md), and wrote a second one. It cancels that only once it has both.

**Fix.** None, and no code was tried. The tablet's state is the same whether or not its lost run had written a compensation. Additions do not merge by identity, also on 0.4.0, so two compensations cannot count as one. Without compensations the draw counts twice for good, which is worse. Left to try: wait while the tablet knows of own entries that it lacks, which would cover some histories but not the test's.

**Test.** `second_restore_compensates_twice`, an expected failure.

**Cost.** None.
