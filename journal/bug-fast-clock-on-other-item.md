# K32: a fast clock on one item misordered the edits of another

**Found by** a model that checked the release against its manual.

**How it showed.** A tablet had received a create from a clock that was a day ahead. Its edit of another task, which had moved, beat an edit that was an hour later.

**Cause.** A write must beat each write that it follows, also one on a board that its author does not store. Without knowing of those, a write to a moved task took its entry's stamp, which follows every visible one.

**Fix.** While a stamp is ahead of its clock, a commit walks back from its dependencies to the entries that are not, and keeps the greatest stamp for each item id. A write to a moved task follows only that stamp.

A first version read the entries that had become visible since the clock was last not ahead. The audit's campaign `two-archives` showed a write that lost to its causal past: the clock does not observe an omitted entry, on which a later one can depend.

That walk fails on a trimmed or omitted entry, as after a metered catch-up. An archive repairs in the same step, so in a cut that it has shown, each task's board has all the task's stamps.
While a stamp is ahead, a catch-up or a join therefore ends with such a cut (`RepairedCut`), which tablets and gateways store and pass on. A second walk stops there. The cuts of a tablet's ages do not serve
for that, since one can end just before the archive's repair, with an equal entry count.

**Left.** A write takes its entry's stamp if both walks fail: the device lacks a whole entry beyond that cut, as after an interrupted catch-up or one from a 0.4.0 device, or there are more than 4,096. The second
walk also gives no bound for a task of 0.3.0, or one that another device has moved beyond the cut. An entry that the device lacks may have written such a task, and causal order ranks above the order of clocks.

No rule of the receiver can do better. It gets the same bytes whether or not the trimmed transaction has also set that field on the task's earlier board, if the repair is in the part of the catch-up that has not arrived.
Its edit must exceed the future stamp in one history, and not in the other. That settles a sender of 0.4.0, whose responses do not say whether they include all repairs.
A later sender could list the ids with future stamps before its first step. That needs a new message, and no code was tried.

**Test.** `fast_clock_on_unrelated_item`, `fast_clock_in_trimmed_catch_up`, and three tests in `tests/meetings/clocks.rs`.
Expected failures: `fast_clock_in_interrupted_catch_up` and `fast_clock_in_catch_up_from_0_4`.

**Cost.** While a stamp is ahead, commits read each new entry twice, and at most 4,096 at a time, and a response has one more cut. Not measured.
