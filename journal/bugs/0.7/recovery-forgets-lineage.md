# A recovery forgot which commit was the retry

**Found by** the independent record of requests against 0.6.0.

**Showed as** a saved value that lost to an edit which it followed. A restored tablet had repeated a request with a slow clock, and then lost its database or the file `lineage`.

**Cause.** The lineage of each writer was in a table that a recovery derives from entries, and the present lineage in one pair of files.

**Fix.** The rows are in the request table, which is mirrored and salvaged. There are two pairs of files with checksums. A missing or damaged pair abstains, and an intact one with another marker ends the lineage.

**Not fixed.** `chown -R` still ends the lineage, and leaves the choice to the clocks. A directory that was moved away and back differs from one that stayed only in its change time, which `chown` overwrites. Birth times do not help, since a move keeps them.

**Test.** `safety/slow_retry_counts_after_recovery`, `safety/slow_retry_counts_after_loss_of_lineage`, and the tests of `lineage.rs`.

**Cost.** Two more files, and one mirror record for each writer. Not measured.
