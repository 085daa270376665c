# K7: a task that was created and moved in one transaction merged with another

**Found by** an independent model tester of items.

**How it showed.** One transaction created `1` on X and moved it to Y, where another tablet had concurrently created its own `1`. One task remained, without a conflict.

**Cause.** The folded create took the birth of its last board.

**Fix.** It takes the birth of its first board, which gets the source half of a move, so that the board's next create chooses another generation. Several such creates of one id in a transaction get successive generations.

The codec's property test then found that an encoder named such a new slot by a hash, which no receiver can resolve. A successor's first move had the same fault. Both now send the id.

**Test.** `create_and_move_merges_two_tasks`, and two tests in `tests/items/transactions.rs`.

**Cost.** One more operation in such an entry. A device on 0.4.0 writes one needless repair for it.
