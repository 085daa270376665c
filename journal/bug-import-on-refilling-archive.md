# An import on a refilling archive overwrote later edits

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** A restored archive showed a board without its items. An export was silently empty, and an import created them again with later stamps.

**Cause.** Neither read the archive's `missing_count`.

**Fix.** Both warn. If the archive misses transactions of its own, which only a loss explains, an import refuses to create items on existing boards. The first form of this fix refused for any missing transaction, and so also on a healthy archive between its syncs with another. An item that another device created is still created again, as on any device that has not synced.

**Test.** `import_on_refilling_archive`, `import_on_lagging_archive`.

**Cost.** Not measured.
