# After a restart on a full disk, the board mirror kept the reserve's space

**Found by** an independent model tester of the fixes to recovery.

**How it showed.** A write of 50 kB was refused beside 4 MB of growth.

**Cause.** The [offset at which the growth began](bug-damage-on-full-disk-shows-older-state.md) was only in memory.

**Fix.** Each update on a full disk starts with a marker, from which a start finds that offset.

**Test.** `restart_keeps_board_mirror_growth`.

**Cost.** One short record per such update, and another pass over the file at a start. Not measured.
