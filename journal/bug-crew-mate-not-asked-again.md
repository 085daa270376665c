# A tablet did not ask a crew mate again after another link had brought the history that the crew mate lacked

**Found by:** a simulator campaign, with `ridgesync fleet campaign --first-seed 501696 --seeds 1`.

**Symptom:** a transaction stayed on its author through a meeting of 105 s with a holder of its boards. The author was later destroyed.

**Cause:** the transaction followed an archived entry on a board that the author had since left. With a relay budget of 0 the author had
evicted that entry, so its response was empty. The other tablet, which takes no relay data, got the entry from an archive during the
meeting. But only the peer's news or a change of boards started another round. Usually the new age of the boards makes the peer send such news;
here its clock was ten years slow, and it sent none. The seed passes on 0.4.0, probably because that release did not recount the budget after a leave.

**Fix:** a session remembers the archived entries that the peer shows and that its response did not reach. When any of them becomes visible, it starts another urgent round.

**Test:** `a_crew_mate_is_asked_again_once_an_uplink_has_brought_the_history_that_it_lacks` in `crates/ridgesync-core/tests/meetings/uplinks.rs`.

**Cost:** at most one round with such a peer for each step that shows some of those entries. Not measured. No message changes.
