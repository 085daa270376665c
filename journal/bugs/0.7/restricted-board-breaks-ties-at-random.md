# A restricted board breaks ties between equal stamps at random

**Open.** Found by an independent model tester of the clients, on real nodes.

**How it shows.** Two tablets set the same fields with equal stamps. An ordinary board keeps the greater value of each, and a restricted one either. All devices agree, and the history names the loser.

**Cause.** The merge compares sealed text, which starts with a nonce. Archives and relays merge too, and have no key.

**What any fix needs.** A device without the key that keeps only the greater of two sealed values has learned their order. So it must keep both, or a member must write again.

**Attempt.** Commit `2fb54a39` kept both in about 30 lines. The merge joined sealed texts with equal stamps and addresses into one, and a reader took the greatest part. The register kept its single value, so no format changed.
It passed the case, and was dropped for faults that are worse than the bug:

| fault | cause |
|---|---|
| After a tie of two values of 120 kB and a move, every meeting failed: `progress/long_tied_values_block_move`. | The joined text exceeds the 256 KiB of a valid slice. No limit holds for any number of parts, and keeping those that fit depends on the order of the merges. |
| A void retry that had tied with an edit overwrote it for good once the task had moved: `safety/tied_retry_overwrites_edit`. | A register names one transaction, and the move had copied the values of two. By the code, a write-off has the same fault. |
| The history named the winner as lost in 6 of 8 fields. | It compares sealed texts with the slot. |
| By the code, an archive restores an expired value by its sealed text, and each joined text stays in memory until the process ends. | A register borrows its value. |

An exact version needs a dot and a length limit for each part. That is a register with several values, in slots, moves, repairs, differences, the codec and the history.

**Rejected on paper.**

| option | why not |
|---|---|
| An order-revealing prefix in the sealed text | Every device without the key could sort the values of a field. A key for each stamp would reveal only ties, but values are sealed before they have a stamp, and reissues and rotations change stamps and keys. |
| Ties by dot | It removes the mixture of fields, but the greater value still loses. Supplies have no dots, and on ordinary boards it changes a documented rule. |
| A member writes the greater value again | Only the log records a tie, and a snapshot or a state transfer lacks the loser. Its author could notice, but all devices show the wrong value until then, and for good if it is lost. A write that occurs only when the lesser value has won also reveals the order. |
| Stamps that never tie | A counter has 24 bits, and a restored device has its earlier id. The winner would be as arbitrary. |

**Test.** `answers/restricted_board_breaks_ties_at_random`, an expected failure. A fix must also pass the two cases above.
