# An import on a refilling archive overwrote later edits

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** A restored archive showed a board without its items. An export was silently empty, and an import created them again with later stamps.

**Cause.** Neither read the archive's `missing_count`.

**Fix.** If that stays above zero for 3 s, an export warns, and an import refuses to create items on existing boards.

**Test.** `import_on_refilling_archive`.

**Cost.** Not measured.
