# `backup` failed on a read-only disk

**Found by** an independent model tester of the operator's tools.

**How it showed.** For a stopped node on a read-only mount, it failed with "unable to open database file".

**Cause.** A reading connection must create the files of the write-ahead log, and the path for a full disk needed a writable lock file and database.

**Fix.** In place of that path, the command locks the directory through a read-only descriptor, and copies the database and its log as files. The copy is verified as before.

**Test.** `progress/backup_of_read_only_directory`.

**Cost.** None.
