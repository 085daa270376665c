# The tombstone that 0.4.0 writes for a written-off value beats an edit that arrives later

**Found by** an independent model tester of mixed fleets. Open; 0.4.0 has it too.

**How it showed.** An archive of 0.4.0 wrote off a transaction that had set a field. All devices were upgraded, and then an offline tablet's earlier edit of that field arrived. No device showed it.

**Cause.** 0.4.0 replaces the value by an ordinary update that removes the field, with the successor of the written-off stamp and without the [mark of a substitute](bug-substitute-beats-late-edit.md). So the archive does not compare the slot with its log, and that update would count as a client's there.

**Attempt.** Comparing every copy with a tombstone after a write-off changed nothing. The search then also omitted each update whose times are those of a substitute, as history does. The case passed with ten minutes between the move and the write-off, and still failed without them.
By the code, a write-back can have such times too, so a field that a client has removed could return. The archive would also read its log for each change on an earlier board of any task with a removed field. The attempt was undone.

**Test.** `substitute_of_0_4_beats_late_edit` is an expected failure. It passes if the archive is upgraded before the write-off.
