# A recovered tablet refused all writes, for days or for good

**Found by** an independent model tester of the fix for the [order of commits after a rebuild](bug-commit-order-after-rebuild.md), before any release had it.

**How it showed.** One damaged byte after a full disk stopped all writes until the next meeting. If the lost past was on a board that the tablet had left, meetings without relay data never ended that. Without an archive,
nothing named the transactions to write off.

**Cause.** Every device refused writes while it lacked the causal past of its own recovered transactions.

**Fix.** That is undone for tablets: a crew that cannot write is worse than one commit that does not follow an earlier one. An archive asks for every entry and lists the missing ones, so it still refuses.

**Test.** The regression cases `one_damaged_byte_on_full_disk_blocks_writes`, `past_on_left_board_blocks_writes` and `status_omits_past_that_blocks_writes`.

**Cost.** `commit_after_loss_of_board_mirror` is an expected failure.
