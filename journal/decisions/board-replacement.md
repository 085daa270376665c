# Replacing boards

> One mechanism for write-offs, void copies, provisional ids, unverified boards and stale tablets.

## Problem

Release 0.5.0 replaced boards in three ways: a rebase for stale tablets and write-offs, a rebuild of all boards from the log for
archives, and a replacement board by board for unverified ones. Each had its own marks and its own event or staging trick. Void
copies and provisional ids would have added two more.

## Options

| Option | Verdict |
|---|---|
| Make every reason a rebase | Rejected on paper. One duplicate on one board would make a tablet download all of its boards, and an unverified tablet could not heal from a mate that has only some. |
| Make every reason a replacement board by board | Rejected on paper. Between two steps, a tablet would show a void or written-off transaction on one board and not on another. |
| **Marks with a reason, groups that are replaced together, and a source for each board** | Chosen. |

`Replacements` has the marks. A planner gives each board a source: a staged or retained snapshot, the shown board, or the empty
board if the log has its history. One event shows them, at the visible cut or at that of a rebase, and joins use it too. The sources
ended the staging of local boards as pretended snapshots, which wrote every board into the journal and overwrote real snapshots.
A snapshot names its defect, so one response replaced two.

Two ways of asking remain: urgent requests for a rebase, and relay-priority requests for defective boards.

## What failed

I expected that a tablet could rebuild from its log as soon as a write-off arrives. `a_tablet_that_waits_for_snapshots_does_not_count_the_reissue_twice`
then showed a count of 1 instead of 2 after 150 bytes of a meeting: the notice travels first, so the original vanished before its
reissue arrived. A tablet that knows of an archive therefore still waits for a snapshot, which fixes the cut. Its log then gives the boards that it covers.

The combined model found that such a waiting tablet undid the write-off. The archive's repair took an edited task back to its source. The tablet
still showed the lost move, saw a conflict, and wrote a repair with that move's key, so the move stayed everywhere without the draw of
its transaction. Release 0.5.0 does the same. The tablet now takes back any step that needs a repair, and gets it with the rebase. That delays
its crew's edits from the first conflict on, until snapshots arrive.

The audit found that the check for truncated snapshots also dropped those with provisional ids, since translation changes keys. A stale tablet behind a gateway then
never caught up. For such boards the check now skips the tasks of releases before 0.4. Only the upgrade campaign `gateways` covers that.

## Left

No cost was measured.
