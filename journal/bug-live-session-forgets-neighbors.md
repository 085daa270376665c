# In a live session of many days, a relay forgot the boards of its peer's neighbors

**Found by** an independent model tester of the core, from the code.

**How it showed.** After eight days of one session with a crew mate, a leader's uplink no longer carried the boards of a tablet that the mate met daily.

**Cause.** A session sent those boards again only if they had changed, and the receiver keeps them for 3 to 6 days.

**Fix.** A session forgets every four hours which boards it has sent. That also renews an archive's additions.

**Test.** `a_live_session_renews_the_boards_of_the_peers_neighbors`.

**Cost.** At most one message in four hours. Not measured.
