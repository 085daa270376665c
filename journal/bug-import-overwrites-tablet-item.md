# An import on a restored archive overwrote the edit of an item that a tablet had created

**Found by** an independent model tester of the fixes to items.

**How it showed.** A tablet imported an item and edited it. The same import on a restored archive warned, created the item again, and overwrote the edit on every device.

**Cause.** [The first fix](bug-import-on-refilling-archive.md) was narrowed to an archive that misses its own transactions, so that one which is behind another could import. Its test was changed to match, which weakened it. Any device's missing transaction can have created the item.

**Fix.** An archive that still misses any transaction after 3 s refuses to create items on existing boards, and says to sync it first. The import reads the boards after that check. A device that does not know of a transaction, such as a restored archive before its first sync, cannot detect it: its create is concurrent with the other.

**Test.** `import_on_refilling_archive_overwrites_tablet_item`, which restores the original trigger. `import_on_lagging_archive` now requires the refusal, and the import after a sync.

**Cost.** An archive that is only behind another must sync before such an import too. Not measured.
