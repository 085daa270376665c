# A tablet's own edit tied with an archive's write-back of its retry

**Found by** an independent model tester of recent fixes.

**How it showed.** A restored tablet that held a future stamp repeated a request, met a crew mate and edited that field, all in one second. The edit was undone until the archive had it.

**Cause.** A regression of [another fix](bug-edit-burst-beats-later-edit.md). An edit skipped no stamp after an own request that the device did not take for a retry. Directly after a restore, it cannot tell.

**Fix.** A run forgets its own writes when it marks a retry. An edit before that needs no skip: the marker follows it, so an archive has it before any write-back.

**Test.** `an_own_edit_in_the_second_of_a_retry_beats_the_write_back_of_an_archive`.

**Cost.** None.
