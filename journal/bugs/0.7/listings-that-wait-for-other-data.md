# Conflicts, pages and names that depend on other data

**Open.** Found by the list of known bugs of 0.6.0. No code was tried for any of them.

| how it shows | cause | what was considered | case |
|---|---|---|---|
| A holder of only the source lists no lost move until a repair arrives. | Its slot keeps one key for each board, so it cannot tell a lost move from a step towards the winner. | Each departure names the move that it ends. Two from one board that name the same move are a fork, but the slot would have to keep that name, at an estimated 2.5 B on each forwarding record. | `answers/source_holder_lists_no_lost_move` |
| Pages of a history are not in the order of times. | A page is cut in stamp order, which the index has. Only a wrong clock makes the two differ. | Sorting all changes reads the whole history for each page, and a later arrival can move a change across a cursor. | `answers/history_pages_misorder_concurrent_changes` |
| A tablet that does not relay lists a board that it does not store under its former name. | A rename is an entry on that board, and only `names` asks for the others. | Asking in every meeting puts each rename of the fleet on every uplink. | `answers/unstored_board_keeps_outdated_name` |

No format can pass `answers/unstored_board_keeps_outdated_name` and keep the manual's promise that `"relay":false` downloads other boards' names only with `names`. Take two histories that differ only in the new name
of a board that the tablet neither stores nor depends on. Under that promise the tablet receives nothing of that name, so it lists the same text in both, and that is wrong in one. To list no name instead would fail
the case too, and end offline joins by name. The proof does not cover a tablet that relays on an uplink. That would need the labels that have changed since a durable mark, which no archive keeps yet.

Two further reports of unlisted moves showed no wrong answer on real nodes. A lost move was listed although the winner had moved the task on before they met.
Of two moves to one board, neither was listed while that board won, and one conflict stood for both once a third move did.

A reissued move that is listed as lost, and an accepted conflict of a task that 0.4 or 0.5 had given a birth, were not reproduced.
