# A write from a clock that was reset to 1970 counted as an import

**Found by** the audit of mixed releases.

**How it showed.** In 2 of about 20 runs of `mixed-releases`, devices of 0.4.0 and 0.5.0 gave the plain id to different ones of two items.

**Cause.** [Imports](bug-import-takes-id-of-existing-item.md) had every stamp of the Unix seconds 1 to 256. A create in those seconds was read as an import of a much later year.

**Fix.** Imports have counters that no ordinary stamp of those seconds has.

**Test.** `regressions/safety/reset_clock_counts_as_import.py`, and the properties in `items/imports.rs`.

**Cost, and open.** An import of 2027 has the Unix second 298 instead of 149, and beats the concurrent writes of a reset clock up to that second (`import_beats_create_of_reset_clock`).
A tester of the fix found that. No code was tried; a floor of 513 s for ordinary stamps should end it.
