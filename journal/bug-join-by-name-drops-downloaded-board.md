# A join by name left the board that it had just downloaded

**Found by** an independent model tester of the clients.

**How it showed.** The tablet knew an old board under the name. The link ended after the download of the right one, and the tablet left that again, at every attempt.

**Cause.** After the join, the outdated local name made it ask for the peer's names a second time.

**Fix.** A name that the peer's names have resolved is not checked again.

**Test.** `join_by_name_drops_downloaded_board`.

**Cost.** None. The tester also measured what the implied `"names":true` of a join by name costs: with 6,000 unknown boards, 69,804 bytes instead of 804.
