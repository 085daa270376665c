# Contradictions in the documents of 0.4.0

Each was compared with the code of 0.5.0. "Open" means that the system still falls short of the requirements or of a promise, which stays as written.

| id | contradiction | outcome |
|---|---|---|
| D1 | Delivery along any chain of meetings, but conditions on hops, budgets and links | Open. The promises now link the conditions. A chain through a relay that refuses or evicts an entry does not deliver it. |
| D2 | Waiting is scoped to a device's boards, but an unarchived entry needs its whole past | The architecture now says so. Open against the requirements: that past is what keeps a lost disk from blocking anyone, and cuts list every writer. |
| D3 | Reads and writes are always available, but boards are `joining` after a rebuild | Fixed for damage that a running node finds. Open for damage at a start: `joined_board_unavailable_after_rebuild`. |
| D4 | What was shown stays shown, but not after a restore, a recovery or a write-off | The invariant and the promises now name these. Open for a recovery at a start; the other two are an operator's decisions. |
| D5 | One damaged file loses nothing, except after a power loss | Fixed in the code: the mirror is synced. |
| D6 | An archive's lost entries block nothing, but a later share of repairs is held back | The text now says that no user's transaction on another device is blocked. Open: the share counts as held back until a write-off. |
| D7 | Only archived entries are evicted, but relays evict others | The text was wrong. The invariant covers the visible cut, and names the two cases of relay data. |
| D8 | Arrival order does not matter, but the first item to arrive keeps an id | The text was wrong. The stamps decide. |
| D9 | Without an archive every promise holds, but some repairs need one | Open. The guarantees name both repairs. |
| D10 | `winner` is `null` only if a delete won, but also for some lost moves | Fixed in the code: `upgraded_lost_move_has_no_winner`. |
| D11 | An id can be reused after a move, but `create` is refused | The text was imprecise. It is refused while the device shows the task. |
| D12 | A task's id is unique for an import, but not for the engine | Fixed in the code: both tasks are imported. |
| D13 | Any status 500 has an unknown outcome, but `storage_failed` changes nothing | The text was wrong. The code decides, not the status. |
| D14 | `compact` drops an archive's history | The text was ambiguous. Only a tablet drops its copy. |
| D15 | The console's filter covers the board, but offers 100 values | Both are true. The text now tells items from choices. |
| D16 | Each start draws a writer id | The text was wrong. A run takes one at its first commit, and can take more. |
| D17 | The list of threads has no checkpoint thread | The text was incomplete. That thread exists while a checkpoint runs. |
