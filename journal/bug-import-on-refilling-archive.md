# An import on a refilling archive overwrote later edits

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** A restored archive showed a board without its items. An export was silently empty, and an import created them again with later stamps.

**Cause.** Neither read the archive's `missing_count`.

**Fix.** Both warn, and [an import's creates lose](bug-import-before-sync-overwrites-edits.md) to the writes that it has not seen.

**Test.** `import_on_refilling_archive`, `import_on_lagging_archive`.

**Cost.** Not measured.
