# A state transfer listed a move as lost although the task had only moved on

**Found by** an independent model tester of the core.

**How it showed.** A tablet moved a task twice and caught up by a state transfer with two repairs of it. It listed its first move as a `superseded_move`, and the archive listed nothing.

**Cause.** `coalesce_slot` applies the run to an empty slot. Without the receiver's own move between the repairs, the board's key looked beaten.

**Fix.** A difference marks a key as superseded only if the sender's slot does.

**Test.** `transfer_lists_sequential_move_as_lost`.

**Cost.** Not measured.
