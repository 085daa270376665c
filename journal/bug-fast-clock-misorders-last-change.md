# Open: after a third device's fast clock, `last_change` names an older edit

**Found by** an independent model tester of the clients.

**How it showed.** Two tablets with right clocks edited different fields of a task concurrently, 6 hours apart. The first had received an unrelated write from a clock that was a day fast. On an archive, `last_change` named the earlier edit, and history listed it last. The item was right. 0.4.0 does the same.

**Cause.** `history/last_change.rs` and `HistoryCursor` order by the entry's stamp, which stays in the future on each device that has received the fast write. The operation's own stamp and `changed_at_s` have the right order.

**Fix.** None, and no code was tried. Left to try: choose `last_change` by the operations' stamps. History must also keep causal order across pages.

**Test.** `fast_clock_misorders_last_change`, an expected failure.

**Cost.** None.
