# U4: a slow clock made a board that was 5 hours old look current

**Found by** an independent model tester of the console.

**How it showed.** A tablet that was 7 hours slow joined through a gateway without an uplink, and said "under a minute ago".

**Cause.** A time ahead of the local clock is lowered to that clock. That is right for news straight from an archive, but not for news from a relay.

**Fix.** A relayed time that is more than 5 minutes ahead is shown as unknown, here and wherever it is passed on. It still counts as news, which a tablet needs to notice that it is behind.

**Test.** `slow_clock_makes_board_look_fresh`.

**Cost.** Not measured.

**Left.** A clock that is slow by less than the board's age cannot be noticed this way. `current_as_of_s` is then the true time, and "ago" is too short by the clock's error. A tablet with a slow clock stays `unconfirmed` among the holders, which claims nothing.

`slow_clock_shortens_relayed_age` is expected to fail. A tablet that is 2 hours slow with a board of 5 hours gets the same messages, at the same readings of its clock, as a right one with a board of 3 hours from a relay whose clock has jumped 2 hours ahead. Any correction in the first case lets the relay's wrong clock change the tablet's times in the second, which the guarantees exclude.
