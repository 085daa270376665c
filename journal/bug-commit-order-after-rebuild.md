# K25: after a rebuild, a commit did not follow the device's earlier ones

- **Found by** an independent model tester of storage.
- **Symptom.** A peer showed the later transaction without the earlier. `unforwarded_count` was 0 while the earlier was on one disk.
- **Cause.** Own entries on boards that were not active stayed outside the visible cut and the dependencies. `mark_forwarded` assumed
  that each own entry follows all earlier ones.
- **Fix.** Every own entry whose causal past is there becomes visible and a dependency, and a recovery applies them before the first
  commit. A peer's entry marks only its real causal past as forwarded.
- **Test.** `a_commit_after_a_rebuild_follows_own_entries_on_joining_boards`,
  `an_own_entry_whose_past_is_lost_is_not_forwarded_with_a_later_one`, and the regression cases `commit_order_after_rebuild` and
  `unforwarded_count_after_rebuild`.
- **Cost.** An archive that rebuilds at a start applies its whole log before it is ready. Not measured.

## If the earlier entry's causal past is lost too

An independent model tester of that fix removed the whole database. A commit could then not follow the earlier entry until a meeting had returned its past.
A tablet now continues from its [board mirror](bug-rebuild-discards-intact-boards.md), which has the cut and the dependencies, and is synced before a commit that follows
received data is acknowledged. The regression case is `commit_after_rebuild_with_lost_past`.

An archive has no board mirror, since it would double the writes of every board of the fleet. So a recovery records the clients' transactions that it has restored,
and an archive refuses writes with `board_joining` until they are all visible. Repairs do not count, since their past can be the whole fleet's. A restore from a backup refuses nothing.

- **Test.** `only_an_archive_waits_for_the_lost_past_of_a_recovered_transaction`, and the regression case `archive_commit_after_rebuild_with_lost_past`.
- **Cost.** Such an archive accepts no write until meetings have returned that past, or an operator has written it off.

## Open: a tablet whose board mirror is lost or outdated

Its next commit does not follow an own transaction whose past is lost. The same refusal was tried on tablets, and [undone](bug-recovered-tablet-refuses-writes.md).
`commit_after_loss_of_board_mirror` is an expected failure.

A second attempt added the recovered transactions to the commit's dependencies, without showing them. That case and 150 seeds of the campaign passed. It was undone, since the tablet's cut is then not closed under
dependencies, and peers adopt it: a joiner took the tablet's snapshot and showed the commit, although neither device had its past.

No fix keeps all promises on the tablet itself. Its files are the same whether or not the lost past wrote on the board of the new commit. If it did, showing the commit breaks causal order, and refusing or hiding it breaks availability.
