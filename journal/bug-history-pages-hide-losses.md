# A page of history missed losses to writes outside it

**Found by** an independent model tester of the operator's tools.

**How it showed.** A loss to a delete on an earlier page was not listed. With `exact`, a winner 400 changes later was not found.

**Cause.** Only the page and the next 200 changes were read.

**Fix.** Both sides are searched, with `exact` to their ends. Otherwise a write that the item does not show is undetermined. A second tester found that the move which decides a tie must be kept too.

**Test.** `history_page_hides_loss_to_delete`, `exact_history_leaves_loss_undetermined`, `history_page_lists_tie_winner_as_lost`.

**Cost.** Not measured.
