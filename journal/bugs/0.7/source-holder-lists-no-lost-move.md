# A holder of only the source listed no lost move

**Found by** the list of known bugs of 0.6.0.

**How it showed.** A tablet had two concurrent moves of a task out of its board, and listed no conflict until a repair arrived.

**Cause.** Only marks were listed, and only a holder of the lost move's destination writes one.

**Fix.** *Wrong guess: the slot would need a further field.* Its task balance is below 0 exactly if it has more departures than arrivals, and until a repair, the keys above its last arrival are those
departures. The listing reads them from the due slots. The conflict has the id that its mark will have, so an acceptance stays valid.

**Left.** By reasoning: a repair by a device without the destination settles the key and has no verdict, so the conflict is unlisted from then until the mark arrives.

**Test.** `answers/source_holder_lists_no_lost_move`.

**Cost.** A listing reads the header of each due slot. No format changes.
