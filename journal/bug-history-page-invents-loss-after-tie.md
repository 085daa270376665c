# A page of history listed a loss that the whole history did not have

**Found by** an independent model tester of the clients, before any release had it.

**How it showed.** Two devices edited one field in one second, just after the end of a page. That page said that a value had lost, although its own author had overwritten it.

**Cause.** Of the next writes outside a page, `OverridingEntries` kept the first with the lowest stamp. The merge ranks equal stamps by value.

**Fix.** It keeps all entries with that stamp.

**Test.** `history_page_invents_loss_after_tie`.

**Cost.** None.
