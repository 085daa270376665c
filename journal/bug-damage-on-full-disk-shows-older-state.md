# A tablet that is damaged after a full disk can show an older state

**Found by** the fix that added the [board mirror](bug-rebuild-discards-intact-boards.md), which left it.

**How it shows.** A tablet receives a draw while its disk is full, and then loses its database. It shows the count from before the draw until its next meeting. Its own transactions are not lost.

**Cause.** The board mirror did not grow on a full disk.

A commit in that state can also [fail to follow](bug-commit-order-after-rebuild.md) the tablet's earlier ones.

**Fix.** It grows on a full disk too. If a write then fails although the reserve is released, the node removes those updates first, and appends no more until it writes the file anew.

**Cost.** A meeting can end incomplete once more. Updates from before a restart keep their space unless they are obsolete.

**Open.** After that removal, a rebuild still shows the older state. The same bytes cannot hold both the second copy and a user's write.

**Test.** `damage_on_full_disk_shows_older_state`. `damage_after_refused_write_shows_older_state` is an expected failure.
