# Tablets with equal boards list different lost moves after a meeting

**Open, and new in 0.8.** The [independent test](../../decisions/independent-test-0.8-repairs-and-relays.md) saw it in three schedules. Their logs are gone, so the cases reproduce their symptoms and not those schedules.

**Cause.** A tablet [publishes](../../../docs/internals/merging.md#derived-repairs) no repair for a peer that stores its boards, because that peer "derives the repair".
But the derivation reads two parts of a slot that depend on the order in which its slices arrived. In 0.7.0 each tablet wrote its repair, and a meeting gave both the union.
The causes are from reading. In each case the import order alone decides the result.

| How it shows | Trigger | Input that depends on the order | Case in `regressions/answers/` |
|---|---|---|---|
| The same conflict id has another `board`, and `?board=` of the source lists it on one tablet only. | Two concurrent moves to one board, and one mover moves the task on | `is_due` of the source. `RepairScope::select_targets` gives it the mark only if it is due, which it is only if the later of the two moves arrived second. | `derived_lost_move_depends_on_arrival_order` |
| One tablet omits a lost move. | An entry marks a move as lost, and a later concurrent move to the winner's board takes over | `LostMove::marked_under`. If the mark arrives before the later winner, it stays set, so `needs_verdict` is false and no task opens. 0.7.0 also omits the move, but only until the meeting. | `derived_repair_omits_lost_move` |

Each case fails in 20 of 20 runs. Its control, and release 0.7.0, pass in 20 of 20.

**Extent.** Pairs of tablets imported six bundles with concurrent moves, edits and deletes of 450 tasks in random orders, and then met.

| build | pairs | tasks with different conflicts, of 43,200 | of those, in more than `board` | pairs with different items | differences after one meeting of each with the archive |
|---|---|---|---|---|---|
| 0.8 | 96 | 137 | 30 | 0 | 0 |
| 0.7.0 | 96 | 0 | 0 | 0 | 1, and 0 after three |

Some of the 30 name another `winner`. Those were not reduced to a case.

**Promises.** *Convergent* in guarantees.md covers items, and holds. The omission breaks items.md: once meetings have spread both moves, "a move that lost is reported as a conflict".
Both variants contradict merging.md, where "devices with the same boards and repairs list the same conflicts" and a peer with all boards derives the repair. An archive ends both, as the cases assert.
By reading, so does a publication of the tablet that has the mark, at its next commit or after 48 to 72 hours.

**Proposed fix,** not tried. Make the derived verdicts a function of the set of slices:

1. In `select_targets`, give a slice to each slot of the scope that has a key for a board with a new verdict, whether it is due or not. Check that the scope then reaches the same slots in each order.
2. In `merge_verdicts`, clear `marked_under` when a later winner has the board of the winner under which the move was marked, as `needs_mark` does for a repair's keys.
3. Have the repair model compare the conflicts of two devices that derive from permutations of the same entries.

If other inputs remain, compare a hash of the derived verdicts at equal cuts, and publish when it differs. That covers every such input, and costs a field in the protocol.
