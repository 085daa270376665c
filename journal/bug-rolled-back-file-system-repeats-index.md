# Open: after a rollback of the whole file system, `enroll` repeats an index

**Found by** the fix for a [restored fleet directory](bug-init-erases-register.md), which left it.

**How it shows.** The devices that were enrolled after the snapshot share their indexes with the next ones. Deleting `fleet/next-index` after the rollback prevents that.

**Cause.** A rollback keeps the inodes and times by which `enroll` recognizes a copy.

**Why it stays.** The directory is then exactly as it was before the lost enrollment, so no rule that depends on it can choose another index. Only a random index for every enrollment could, or for each after a reboot or a pause.
Indexes would then not be consecutive in plain use, which the tutorial shows and the encoding of cuts saves bytes by.

**Test.** `rolled_back_file_system_repeats_index`, an expected failure.
