# Moves that took a task away and back lose without a conflict

**Found by** an independent model tester of the core.

**How it showed.** One tablet moved a task away and back. Another's later move from that board won, and no device listed a conflict. The task and its fields were right.

**Cause.** A source marks a loser only if the task is elsewhere when the second departure arrives.

**Fix.** Open. No code was tried; these designs were considered.

The slot cannot decide it. A departure carries only its author's slice count, which is also too low if the author saw the return and missed two edits or repairs. Marking every such departure would list moves that took effect.

| Design | Why not |
|---|---|
| A departure names the key that its author saw | It needs a reserved field in every move, since 0.4.0 fixes the layout, and the codec could no longer imply the departure's list. |
| A return records its slice count in the slot | It misses a mover with edits of its own, and the marker would travel with the task. |
| An archive decides from its log | It would read the log for each conflict of any task that has ever returned. |

The first is exact, and fits a later change of the layout.

**Test.** `returned_move_loses_without_conflict`, which is expected to fail. The task's history shows the moves.
