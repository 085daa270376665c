# A restored archive kept the name of a written-off rename

**Found by** the model that fixed the [names of unknown age](bug-names-of-unknown-age.md), as a sibling.

**How it showed.** After the write-off the archive and each new holder showed the lost name, and the earlier holder the first.

**Cause.** The backup preceded the board. The archive learned it from a tablet's directory, and took the present name for the first.

**Fix.** A device sends an archive the first names. The renames reach it as entries.

**Test.** `restored_archive_takes_written_off_name`.

**Cost.** A refilling archive lists a board under its first name until the rename arrives.
