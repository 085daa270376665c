# K81: an import with a closed board wrote part of the file

**Found by** an independent model tester of field use.

**How it showed.** `--dry-run` passed, and the import failed after 7 of 8 rows.

**Cause.** The check ignored `closed`.

**Fix.** A row that would be created on a closed board refuses the file.

**Test.** `import_into_closed_board`.

**Cost.** Not measured.
