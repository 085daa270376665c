# A recovery forgot which commit was the retry

**Found by** the independent record of requests against 0.6.0.

**Showed as** a saved value that lost to an edit which it followed. A restored tablet had repeated a request with a slow clock, and then lost its database or the file `lineage`.

**Cause.** The lineage of each writer was in a table that a recovery derives from entries, and the present lineage in one pair of files.

**Fix.** The rows are in the request table, which is mirrored and salvaged.

**Open: the loss of the file.** Commit `bf663810` kept two pairs of files with checksums, and was undone in that part. Its test of single flipped bits failed in 15 of 550 runs. By reading, a damaged file whose checksum starts with a digit and a space
passed for the unchecked text of 0.6.0, and so for a restore; that predicts 2%. Accepting such text only if all its bytes are digits, spaces, points and a newline should fix it.
*Wrong guess:* that a busy ancestor directory had looked like a move. That is a separate fault, also of 0.6.0: 423 of 545,459 calls of `stat` on a directory under change had a change time after the modification time.

**Not fixed.** `chown -R` still ends the lineage, and leaves the choice to the clocks. A directory that was moved away and back differs from one that stayed only in its change time, which `chown` overwrites. Birth times do not help, since a move keeps them.

**Test.** `safety/slow_retry_counts_after_recovery`. `safety/slow_retry_counts_after_loss_of_lineage` is an expected failure.

**Cost.** One mirror record for each writer. Not measured.
