# Open: lists of lost moves that differed under 0.4.0 still differ after the upgrade

**Found by** the model that fixed the lists of lost moves.

**How it showed.** After random moves under 0.4.0, a tablet and the archive listed different lost moves for 12 of 400 tasks, also after the upgrade.

**Cause.** Release 0.4.0 saved marks that depend on the order of arrival. A saved mark is [hidden](bug-upgrade-splits-conflict-lists.md) only if the device stores the move's destination.

**Fix.** None has been tried. The slot does not say whether a repair wrote the mark. An archive could write a repair for every marked slot at its upgrade, but repairs with an equal winner only add marks. The conflict closes when a user accepts it, or the task moves on.

**Test.** `upgrade_keeps_different_lost_moves`, an expected failure.

**Cost.** None.
