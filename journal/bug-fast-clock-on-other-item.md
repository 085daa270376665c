# K32: a fast clock on one item misordered the edits of another

**Found by** a model that checked the release against its manual.

**How it showed.** A tablet had received a create from a clock that was a day ahead. Its edit of another task, which had moved, beat an edit that was an hour later.

**Cause.** A write must beat each write that it follows, also one on a board that its author does not store. Without knowing of those, a write to a moved task took its entry's stamp, which follows every visible one.

**Fix.** While a stamp is ahead of its clock, a commit walks back from its dependencies to the entries that are not, and keeps the greatest stamp for each item id. A write to a moved task follows only that stamp.

A first version read the entries that had become visible since the clock was last not ahead. The audit's campaign `two-archives` showed a write that lost to its causal past: the clock does not observe an omitted entry, on which a later one can depend.

**Left.** The earlier rule applies if the device lacks one of those entries whole, as after a metered catch-up, or if there are more than 4,096 new ones. Such an entry may have written the task, and causal order ranks above the order of clocks. An exact answer needs the ids with future stamps in every step and snapshot, which 0.4.0 does not send.

`fast_clock_in_trimmed_catch_up` is the expected failure. Left to try, and not built: an archive's visible cut has no stranded edit, so a tablet that shows such a cut needs to examine only the entries beyond it. The cuts of a tablet's ages do not serve for that, since one can end just before the archive's repair, with an equal entry count. The archive would have to mark the exact ones.

**Test.** `fast_clock_on_unrelated_item`, and two tests in `tests/meetings/clocks.rs`.

**Cost.** While a stamp is ahead, commits read each new entry once, and at most 4,096 at a time. Not measured.
