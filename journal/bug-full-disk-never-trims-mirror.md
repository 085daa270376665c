# A tablet whose own writes had filled its disk refused writes for good, also after uploading them

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** After 170 edits of 200 kB on a disk of 64 MiB and a meeting with the archive, about 30 MB of archived transactions stayed in the mirror. Every write got `storage_full`, and meetings ended incomplete.

**Cause.** A trim needed space for a second file. It also needed the store to record the archive's receipt, for which local writes had left no space.

**Fix.** A full disk trims the mirror by what peers have reported as archived, whether or not that is stored. If two files do not fit, the old one is emptied first; a start completes it from the database.

**Test.** The regression case `full_disk_never_trims_mirror`.

**Cost.** It can take a second meeting, since the one that uploads may end before the receipt. Not measured.
