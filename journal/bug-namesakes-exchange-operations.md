# A move, edit or delete of a task of 0.3.0 reached its namesake

**Found by** independent testers of the separations, with random histories on real nodes. 0.4.0 has it too.

**How it showed.** Two tasks with one id had shared a slot, even if only through a move that lost. Then one disappeared, showed twice, returned after its delete, or had the board or a value of the other.

**Cause.** Two kinds of separation each had rules for the situations that had been reported. Neither compared the task that kept the old key, or a successor, with the log.

**Fix.** One rule replaces both. `task_histories` gives each operation to the task that its author saw: a move carries the values, and for an edit or a delete the author's slot is replayed from its causal past.
That yields each task's board and values. `separation` deletes each copy that does not fit, corrects the values of the others, and gives a task without a copy a new birth. It moves and revives only such births, since ordinary repairs delete the others again.
A delete of a merged item now removes only the task whose values it showed. Removing both lost 2 tasks in 1,200 histories.

Random histories of 1,200 ids on real nodes had 109 faults on 159c865, and none with the fix. With two tablets on 0.4.0 it was 112 and none, and with all operations under 0.3.0, 248 and none.

The item model then found a list of lost moves that depended on the order: two slots counted as related by an unmarked losing key. Only marks and the winner count now.

**Left.** A device of 0.4.0 still lets a succession beat a later move. Nothing is separated among slots that also had a supply or another incarnation of the id, or after a write-off that leaves an operation without a task. The walks of causal pasts read at most 131,072 entries for one id.
Beyond that, [nothing is separated](bug-unknown-past-redirects-operations.md) if the task of an operation is in doubt.

**Test.** `tests/items/namesake_model.rs`, in which 302 of 10,000 executions with one archive failed before. `successor_takes_move_of_namesake`, `deleted_namesake_replaces_task`, `namesake_revives_deleted_task`,
`namesake_makes_earlier_move_win`, `shared_destination_loses_namesake` and `correction_reverts_edit_of_successor`.

**Cost.** A search of the log for each conflict of a task of 0.3.0 that has a namesake or a delete, and for each change of a separated task. Not measured.
