# A tablet held back more archived transactions than its limit

**Found by** the [run of 4,000 tablets](../../decisions/whole-fleet-0.7.md), with 5,245 archived ones among 13,295, and by the review of 0.6.0, with 8,252 during a download. Neither sample
was traced. These are the four ways to exceed the limit that a reading found.

| cause | fix | test |
|---|---|---|
| The request for unarchived entries had no limit, and a peer can take archived entries for unarchived. A tablet took 5,000, and would again after each drop. | That request has the limit too, and the sender counts what either side knows to be archived. | `progress/uninformed_peer_exceeds_hold_back_limit` |
| The drop was skipped during any urgent download, and tried again a minute later. | Only a catch-up on the active boards postpones it, and only to its end. | `meetings/budgets/hold_back.rs` |
| After a change of the active boards the backlog counted as empty for up to a minute, so each sender could add 3,000. | The former backlog counts until the next count. | `replica/tasks/backlog.rs` |
| The status counted complete steps that wait for the rest of a download, although they lack no causal past. | They count in `partial_step_count`, and are never dropped. | The same |

**Not changed.** A catch-up omits the entries that the tablet has. A drop in its middle would make its later steps unusable, and those would be dropped in turn, so the excess stays until
it ends. Unarchived transactions [can have no bound](../../decisions/hold-back.md#why-unarchived-transactions-have-no-bound).

**Wrong guess.** The case passed on the faulty build while the tablet dialed: the listener had learned the archived cut before it sent its inventory.

**Cost.** None measured.
