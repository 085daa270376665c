# A live follower does not hear of a reopening

**Found by** an independent tester, on real nodes.

**How it showed.** In a live session, a follower joins a reopened board of its assignment only once one of its own boards has news.

**Cause.** A follower asks for labels once in each round, and a round needs news from the peer. An entry on a board that the follower lacks was background news.

**Fix.** In a live session, a reopening that is not pushed is announced as soon as news on the peer's boards is.

**Test.** `progress/live_follower_misses_reopening`.

**Cost.** One inventory and one round in each live session for each reopening. Not measured.
