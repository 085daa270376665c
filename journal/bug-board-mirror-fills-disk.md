# The board mirror filled a tablet's disk, and writes were refused for good

**Found by** an independent model tester of the operator's tools and storage, before any release had the board mirror.

**How it showed.** After 300 edits of a task with a photo of 240 kB, `board-mirror` had 61 MB of a disk of 64 MiB. Writes got `storage_full`, also after a restart.

**Cause.** Each flush appends the whole slot. Only a maintenance shortened the file, never on a full disk, and only with space for two files.

**Fix.** The file is written anew as soon as it passes its limit. On a full disk that also happens if it has 256 KiB of obsolete updates. If two files do not fit, the old one is deleted first.

**Test.** The regression cases `board_mirror_fills_disk_for_good` and `full_disk_keeps_obsolete_board_mirror`.

**Cost.** A commit can wait for one rewrite of the boards, after as many bytes of updates plus 1 MiB. Not measured.
