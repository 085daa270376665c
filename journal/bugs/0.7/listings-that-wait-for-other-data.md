# Conflicts, pages and names that depend on other data

**Open.** Found by the list of known bugs of 0.6.0. No code was tried for any of them.

| how it shows | cause | what was considered | case |
|---|---|---|---|
| A tablet that does not relay lists a board that it does not store under its former name. | A rename is an entry on that board, and only `names` asks for the others. | Asking in every meeting puts each rename of the fleet on every uplink. | `answers/unstored_board_keeps_outdated_name` |

No format can pass `answers/unstored_board_keeps_outdated_name` and keep the manual's promise that `"relay":false` downloads other boards' names only with `names`. Take two histories that differ only in the new name
of a board that the tablet neither stores nor depends on. Under that promise the tablet receives nothing of that name, so it lists the same text in both, and that is wrong in one. To list no name instead would fail
the case too, and end offline joins by name. The proof does not cover a tablet that relays on an uplink. That would need the labels that have changed since a durable mark, which no archive keeps yet.

The [lost move on its source](source-holder-lists-no-lost-move.md) and the [pages of a history](history-pages-misorder-changes.md) have their own entries.

Two further reports of unlisted moves showed no wrong answer on real nodes. A lost move was listed although the winner had moved the task on before they met.
Of two moves to one board, neither was listed while that board won, and one conflict stood for both once a third move did.

A reissued move that is listed as lost, and an accepted conflict of a task that 0.4 or 0.5 had given a birth, were not reproduced.
