# After a catch-up through a relay, a fast clock still misordered the edits of a moved task

**Found by** an independent model tester of the fixes of joins and clocks, before they were released.

**How it showed.** As in [K32](bug-fast-clock-on-other-item.md), but the trimmed entry came through a tablet that only relays the board. A lead below 5 minutes had the same effect.

**Cause.** A device sent the archive's cut only while its own clock had observed a stamp over 5 minutes ahead. A clock does not observe relayed entries.

**Fix.** Any lead counts, and a tablet also sends a stored cut that is new to the peer.

**Test.** `relay_withholds_repaired_cut`.

**Cost.** One more cut in those responses, and in each join from a tablet that has ever stored one. Not measured.
