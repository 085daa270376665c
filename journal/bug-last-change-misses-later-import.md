# `last_change` named a move, although a later import had added a field

**Found by** an independent model tester of the clients.

**How it showed.** The field came by a repair from a board that the tablet does not store.

**Cause.** A write with a lower stamp than the last logged one counted as earlier, and an import's stamp is below all others.

**Fix.** The comparison uses the import's wall time, so the answer is `null` there.

**Test.** `last_change_misses_later_import`.

**Cost.** None.
