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

An archive has no board mirror, since it would double the writes of every board of the fleet and stop the writer for each rewrite. One that loses its database
behaves as after a restore: `archive_commit_after_rebuild_with_lost_past` is an expected failure. So does a tablet for what it received while its disk was full.
