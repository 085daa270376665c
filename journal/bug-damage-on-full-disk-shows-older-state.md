# Open: a tablet that is damaged after a full disk can show an older state

**Found by** the fix that added the [board mirror](bug-rebuild-discards-intact-boards.md), which left it.

**How it shows.** A tablet receives a draw while its disk is full, and then loses its database. It shows the count from before the draw until its next meeting. Its own transactions are not lost.

**Cause.** The board mirror does not grow on a full disk.

A commit in that state can also [fail to follow](bug-commit-order-after-rebuild.md) the tablet's earlier ones.

**Why it stays.** No code was tried. A second copy needs space, which a full disk lacks. The tablet would have to stop downloading its own boards, or give the copy the reserve that its users' writes need. Either breaks a promise
after one fault, to keep another after two.

**Test.** `damage_on_full_disk_shows_older_state`, an expected failure.
