# A restricted board breaks ties between equal stamps at random

**Open.** Found by an independent model tester of the clients, on real nodes.

**How it shows.** Two tablets set the same fields with equal stamps. An ordinary board keeps the greater value of each, and a restricted one either. All devices agree, and the history names the loser.

**Cause.** The merge compares sealed text, which starts with a nonce. Archives and relays merge too, and have no key.

**Considered.** No code was tried.

| option | why not |
|---|---|
| An order-revealing prefix in the sealed text | Every device without the key could sort the values of a field. A key for each stamp would reveal only ties, but values are sealed before they have a stamp, and reissues and rotations change stamps and keys. |
| Ties by dot | It removes the mixture of fields, but the greater value still loses. Supplies have no dots, and on ordinary boards it changes a documented rule. |
| A register keeps all tied sealed values, and the reader picks the greatest | This is exact and reveals nothing. But a register has one borrowed value in slots, moves, repairs, differences, the codec and the history. It is the fix to try. |

**Test.** `answers/restricted_board_breaks_ties_at_random`, an expected failure.
