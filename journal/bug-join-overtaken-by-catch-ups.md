# K58, open: a join through a courier never ends while the joiner's own board is always fresher

**Found by** an independent model tester of replication.

**How it showed.** Each day a courier left the archive, a transaction then wrote on both the crew's board and the joined one, and the crew's leader downloaded it with `"relay":false`. The joiner met the leader, and then the courier. The join was open after 30 days.

**Cause.** A snapshot needs the joined board's slices up to the visible cut, which was always one transaction beyond the courier's.

**Fix.** None. Whenever the joiner meets the courier, it shows a transaction whose slice on the joined board no device in its reach has. To activate the board then breaks atomicity, and to lower the cut takes back what was shown.
So the join can end only if the joiner withholds the leader's latest transaction, and with it each crew edit that follows. That was built: after relays had closed one gap and left a new one, catch-ups waited for the joined board, for an hour to four days.
It [hid crew edits](bug-open-join-hides-crew-edits.md), which is worse than an open join, and was undone.

No rule avoids both. At its meeting with the leader, the joiner cannot tell the history in which the courier returns from the one in which it does not. The first needs the transaction withheld, and R3 requires it shown.
R14 keeps the leader from downloading the other slice.

The join ends in the first round in which the leader downloads with relay data, or brings no transaction on the joined board that the courier lacks.

**Test.** `join_overtaken_by_catch_ups`, an expected failure.
