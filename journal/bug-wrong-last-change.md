# K75: `last_change` named the wrong transaction

**Found by** an independent model tester of the clients, and its third form by the one who checked a record of requests.

**How it showed.** It named a create that an edit from a slow clock had followed, a transaction that the returned values lacked, and a draw from another board's supply.

**Cause.** Unexplained lower stamps were taken to be earlier. The item and its change came from two views. Supplies on different boards have equal births.

**Fix.** Every field and addition must be explained by the log, unless the change history shows that the log has each later transaction of the board. One view and the item's lineage give the answer.

**Test.** `last_change_after_slow_clock`, `last_change_is_ahead_of_item`, `last_change_of_supply_on_other_board`, and `tests/http/history_causes.rs`.

**Cost.** After a restart, a tablet answers `null` for an item with an edit that its log lacks, until the item changes again.
