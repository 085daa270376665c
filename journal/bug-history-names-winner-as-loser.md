# K73: history named a conflict's winner as its loser

**Found by** an independent model tester of the operator's tools.

**How it showed.** It did so for equal stamps, for an expired delete, and for an edit of an item that release 0.3 had created anew.

**Cause.** History ranked writes only by stamp and value.

**Fix.** The merged slot decides ties, successors and final deletes. Other writes are also ranked by incarnation and last move.

**Test.** `history_names_wrong_winner_of_equal_stamps`, `history_names_wrong_winner_after_expiry`, `history_names_discarded_edit_as_winner`.

**Cost.** Not measured.
