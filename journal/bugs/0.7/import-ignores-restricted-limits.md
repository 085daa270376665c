# The import does not know the limits of restricted boards

**Found by** an independent tester, on real nodes.

**How it showed.** An import with `--access-group` passed its checks, created the boards and then stopped in every run, also for the product's own export.

**Cause.** The export's mark `:oversized` and the import's checks measured plain values, and the node measures sealed ones.

**Fix.** Both measure placeholders with the greatest sealed length. The import also checks the limits of a value and of a name before it writes, and names the line.

**Test.** `answers/restricted_export_cannot_be_imported` and `answers/restricted_import_checks_limits_first`.

**Cost.** The import parses each row of a restricted board once more. Not measured.
