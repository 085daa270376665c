# An import on a restored archive overwrote the edit of an item that a tablet had created

**Found by** an independent model tester of the fixes to items.

**How it showed.** A tablet imported an item and edited it. The same import on a restored archive warned, created the item again, and overwrote the edit on every device.

**Cause.** [The first fix](bug-import-on-refilling-archive.md) was narrowed to an archive that misses its own transactions, so that one which is behind another could import. Its test was changed to match, which weakened it. Any device's missing transaction can have created the item.

**Fix.** [An import's creates lose](bug-import-before-sync-overwrites-edits.md) to the writes that it has not seen. That replaced a refusal on every archive that misses a transaction, which also kept an interrupted import from adding the rest.

**Test.** `import_on_refilling_archive_overwrites_tablet_item`, which restores the original trigger, and `import_on_lagging_archive`.

**Cost.** See that fix.
