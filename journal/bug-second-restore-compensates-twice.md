# Open: after a second restore, a repeated draw can count zero times for a while

**Found by** a fixer's run of an independent checker of the record of requests, with 20 restores.

**How it showed.** A request had committed twice. Some devices showed its addition twice, then once, then not at all, and then once again.

**Cause.** The tablet was restored again, got both commits back without their [compensation](bug-request-id-twice-after-restore.md), and wrote a second one. It cancels that only once it has both.

**Fix,** of a part. If all copies come from a lost disk, the tablet waits while it lacks a later own entry that an archive is known to have.

**Left.** If no peer tells it of the compensation, its state is the same whether or not its lost run has written one. It must write one in the second history, or the draw counts twice for good.
Additions do not merge by identity, also on 0.4.0, so two compensations cannot count as one. A counter's initial value does, but two devices' compensations of one counter would then count as one too.

**Test.** `trimmed_compensation_is_repeated`. `second_restore_compensates_twice` is an expected failure.

**Cost.** While it waits, the draw can count twice, and the tablet reads its own entries after each delivery. Not measured.
