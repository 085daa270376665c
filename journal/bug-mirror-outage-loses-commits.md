# A recovery took a short, unreadable mirror as empty

**Found by** an independent model tester of the fixes of the store.

**How it showed.** Reads of a mirror of at most 8 KiB failed during the start that found a damaged write-ahead log. Ten acknowledged draws were gone, also once the mirror was readable again. A running node lost its own damaged log entries in the same way. 0.4.0 has neither bug.

**Cause.** The [fix for bad sectors in short files](bug-bad-sector-in-small-mirror.md) reads their failing pages as zeros, so the recovery finished without their records.

**Fix.** A recovery, and the removal of the device's own damaged entries, fail unless most pages of the mirror are readable, whatever its length. The next attempt repeats them.

**Test.** `mirror_outage_loses_commits` and `mirror_outage_loses_damaged_entries`.

**Cost.** If the store is damaged while a short mirror has a lasting bad sector, the recovery keeps failing, as with a [mostly unreadable long one](bug-unreadable-mirror-is-kept.md).

The expected failure `bad_sector_in_short_mirror_blocks_recovery` shows the node that does not start. 0.4.0 fails it too.
