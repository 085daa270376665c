# A recovery forgot which commit was the retry

**Found by** the independent record of requests against 0.6.0.

**Showed as** a saved value that lost to an edit which it followed. A restored tablet had repeated a request with a slow clock, and then lost its database or the file `lineage`.

**Cause.** The lineage of each writer was in a table that a recovery derives from entries, and the present lineage in one pair of files.

**Fix.** The rows are in the request table, which is mirrored and salvaged.

There are two pairs of files, with checksums. A first version (`bf663810`) failed its test of single flipped bits in 15 of 550 runs, since a damaged file could pass for the unchecked text of 0.6.0. That text must now be four numbers and a newline.
*Wrong guess:* that a busy ancestor directory had caused those failures. That is [a separate fault](lineage-misjudges-moves.md).

**Test.** `safety/slow_retry_counts_after_recovery`, `safety/slow_retry_counts_after_loss_of_lineage`, and `one_missing_or_damaged_file_keeps_the_lineage`.

**Cost.** One mirror record for each writer, and two more files. Not measured.
