# The substitute for a written-off value beat an edit that arrived later

**Found by** an independent model tester of write-offs.

**How it showed.** A written-off transaction had set a field, and the archive put the value of the create in its place. An offline tablet's edit of that value then never showed.

**Cause.** The substitute has the written-off stamp, so it counted as the latest version in the log. The [earlier fix](bug-substitute-outlasts-original.md) covered only tombstones, and originals of the same second.

**Fix.** The search of the log omits each version that a repair has written with the substitute's mark, that no client has written, and that has never travelled without the mark.

**Test.** `substitute_beats_late_edit`, and `an_edit_that_arrives_after_a_write_off_replaces_the_substitute_of_a_later_value`.

**Cost.** Not measured.
