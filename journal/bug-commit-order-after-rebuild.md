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

If the earlier entry's causal past is lost too, a commit cannot follow it until a meeting has returned that past. A commit is shown at once, and a
cut that has it must have all that it follows, so following that entry would mean refusing every write until then. The commit does get a
later stamp, so it wins against the earlier one.

The regression case `commit_after_rebuild_with_lost_past` shows what remains open, as an expected failure.
An independent tester judged that this does not show a fix to be impossible: the mirror could hold that past, or writes could be refused until it
returns. Neither has been tried.
