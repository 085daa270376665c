# The tombstone that 0.4.0 writes for a written-off value beat an edit that arrived later

**Found by** an independent model tester of mixed fleets. 0.4.0 has it too.

**How it showed.** An archive of 0.4.0 wrote off a transaction that had set a field. All devices were upgraded, and then an offline tablet's earlier edit of that field arrived. No device showed it.

**Cause.** 0.4.0 replaces the value by an ordinary update that removes the field, with the successor of the written-off stamp and without the [mark of a substitute](bug-substitute-beats-late-edit.md). So the archive does not compare the slot with its log, and that update would count as a client's there.

**Fix.** The archive recognizes that update in its log: it removes one field, has a time without a request or a stamp that is ahead, and its stamp directly follows one that the log lists as absent. It then writes the earlier value and the mark.
After a write-off, it searches the log once for each new tombstone whose stamp is not the first of its second.

An earlier attempt compared only times, and failed if the write-off came in the second of the lost transaction.

**Test.** `substitute_of_0_4_beats_late_edit`.

**Cost.** Not measured.
