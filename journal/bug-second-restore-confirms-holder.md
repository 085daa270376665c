# Open: after two restores, a holder is listed as showing a transaction that it lacks

**Found by** an independent model tester of the operator's tools and storage.

**How it showed.** An archive was restored from an older backup, met a tablet, and was restored from a newer one. It then listed that tablet as showing a transaction that only the newer backup has.

**Cause.** An age has the archive's time and entry count, but not its run. That of the discarded run is later in both than the transaction's arrival.

**Fix.** None, and no code was tried. An age could name the run, or the archive could ignore ages from times at which its store was not running.

**Test.** `second_restore_confirms_holder`, an expected failure.

**Cost.** None.
