# Open: a stale tablet cannot join an equally stale holder's board through a fresh relay

**Found by** an independent model tester, as a lead.

**How it showed.** Both tablets were beyond the relay's retention period. The board was still joining after six round trips.

**Cause.** A stale tablet that has heard of an archive within four days gives relays no snapshots (`expects_snapshots`). Those had kept later ones from stale crews [for dozens of round trips](relay-budget.md).

**Attempt, undone.** The holder served its boards if they took at most an eighth of the relay's room. That ended this wait, but it also withdraws the rule for small boards, such as the 9 kB with which tablets had starved.
A relay cannot tell a join from a stale crew mate's request, since both name only boards.

The join ends when the relay meets an archive again, when the two tablets meet, or after the four days.

**Test.** `stale_holder_withholds_board_from_relay`, an expected failure.
