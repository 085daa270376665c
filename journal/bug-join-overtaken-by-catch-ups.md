# K58: A join through a courier never ended while the joiner's own board was always fresher

**Found by** an independent model tester of replication.

**How it showed.** Each day a courier left the archive, a transaction then wrote on both the crew's board and the joined one, and the crew's leader downloaded it with `"relay":false`. The joiner met the leader, and then the courier. The join was open after 30 days.

**Cause.** A snapshot needs the joined board's slices up to the visible cut, which was always one transaction beyond the courier's.

**Fix.** The join can end only if the joiner does not show the leader's latest transaction yet: anything else breaks atomicity, or takes back what was shown. So once relays have closed one gap of the snapshot and left a new one,
known cuts and rebases wait until they are covered on that board, and the tablet asks for no state transfer (`state/overtaken_joins.rs`). That is the pace at which it catches up after the join anyway. A leave ends the wait. So does a timeout of twice the time that the gap took to close, from an hour to four days.
Relays that need more than four days for each trip can therefore still be overtaken.

**Test.** `join_overtaken_by_catch_ups`, and `catch_ups_wait_for_a_join_that_they_have_overtaken_twice_until_the_courier_is_overdue`.

**Cost.** During that wait a meeting with the leader does not make the tablet current, and the crew's edits that follow the waiting transactions are held back too.
