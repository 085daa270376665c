# After a write from a fast clock, a burst of edits beats a later concurrent edit

**Found by** an independent model tester of clocks.

**How it showed.** A field had a future stamp, and a device had observed a still later one. Its six edits of that field within one second beat another device's edit of the next second.

**Cause.** Writes that follow a future stamp have eight stamps per second. Since [another fix](bug-write-back-ties-with-later-edit.md), each skips the stamp of a possible write-back. So a burst gains one second for every four edits; in 0.4.0 that takes eight.

**Attempt.** An edit did not skip that stamp if the overwritten one was of its own second. The six edits then lost, as they should. But an edit in the second of a retry tied with the write-back again, and was lost: a stamp does not show whether a retry wrote it.
That is worse than the misorder of concurrent edits, so the attempt was undone, and the other fix stays.

**Fix.** A run remembers its own recent writes [until it marks a retry](bug-own-edit-ties-with-write-back.md). An edit or a rename does not skip a stamp after one of those.

**Left.** As in 0.4.0, a burst gains a second for every eight edits. It takes four if devices edit in turn. Each edit needs a greater stamp than the one before, and a device of 0.4.0 gives an edit of the next second a stamp that is greater by eight.
So no fix exists while such devices sync.

**Test.** `edit_burst_beats_later_edit_after_fast_clock`, and `a_burst_of_edits_after_a_fast_clock_takes_one_stamp_for_each`. `long_edit_burst_beats_later_edit` is an expected failure.

`request_burst_beats_later_edit` and `a_burst_of_requests_or_renames_after_a_fast_clock_takes_one_stamp_for_each` cover request ids and renames.
