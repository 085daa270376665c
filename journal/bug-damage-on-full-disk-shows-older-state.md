# A tablet that is damaged after a full disk can show an older state

**Found by** the fix that added the [board mirror](bug-rebuild-discards-intact-boards.md), which left it.

**How it shows.** A tablet receives a draw while its disk is full, and then loses its database. It shows the count from before the draw until its next meeting. Its own transactions are not lost.

**Cause.** The board mirror did not grow on a full disk.

A commit in that state can also [fail to follow](bug-commit-order-after-rebuild.md) the tablet's earlier ones.

**Fix.** It grows on a full disk too. If a write then fails although the reserve is released, the node removes only the updates since the last received data, which the mirror can repeat. From then on only received data causes an update. If one does not fit, each later flush tries it again.

The first fix removed all growth and appended no more. In random runs of writes, meetings and restarts on a full disk, the rebuild then showed an older count in 36 of 79, and now does in 9 of 80. Meetings corrected every count.

**Cost.** A meeting can end incomplete once more. Updates up to the last received data keep their space unless they are obsolete. Those runs accepted 13.4 writes on average before, and 14.5 now.

**Open.** An update also has the tablet's own changes since the last one. If it does not fit, the tablet shows the received data anyway. A rebuild then lacks that, and hides the own transactions that follow it. Refusing the data instead would stop a full tablet's downloads, and was not tried.

**Failed attempt.** Releasing the reserve when an append to the board mirror does not fit broke the set-up of `full_tablets_never_resume_session` in 16 of 48 runs. Without it, 96 of 96 pass.

**Test.** `damage_on_full_disk_shows_older_state` and `damage_after_refused_write_shows_older_state`. `board_mirror_lacks_space_for_received_data` is an expected failure.
