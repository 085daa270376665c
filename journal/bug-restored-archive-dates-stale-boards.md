# K69: a restored or refilling archive dated stale or empty boards as current

**Found by** an independent model tester of operations.

**How it showed.** After a meeting with a restored archive, `current_as_of_s` was the present on a tablet that lacked an archived draw, and on a joiner of an empty board.

**Cause.** An archive dated its visible cut whatever it lacked. Its first inventory precedes the peer's, so it cannot know yet what it has lost.

**Fix.** An archive dates only a cut that includes the archived entries that it lacks, and gives `null` for its own boards meanwhile. Giving no age at all stalled seed 160 of `random_chains`, since tablets take ages as news that the archive is reachable. A tablet adds to the cut of each age the cuts of that archive's earlier ages.

**Test.** `board_age_after_archive_restore`, `refilling_archive_dates_empty_board`.

**Cost.** Ages stand still until the archive has refilled or the entries are written off. So do those from an archive that hears of a second archive's entries and does not get them.
