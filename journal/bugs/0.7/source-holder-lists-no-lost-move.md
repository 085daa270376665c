# A holder of only the source lists no lost move

**Open.** Found by the list of known bugs of 0.6.0.

**How it shows.** A tablet has two concurrent moves of a task out of its board, and lists no conflict until a repair arrives.

**Cause.** Only marks are listed, and only a holder of the lost move's destination writes one.

**The attempt.** A slot's task balance is below 0 exactly if it has more departures than arrivals. Until a repair, the keys above its last arrival are those departures, so the listing read them
from the due slots, without a new field. The case passed in 20 of 20 runs. It was removed, since it breaks the promise that devices with the same boards and repairs list the same conflicts:

- `devices_show_one_copy_with_every_edit` and two further item models failed. In the first, at least five executions, all with expiry, listed other conflicts than a replay of the same entries.
  They were not traced. The due flag and the losing keys are known to depend on the order of arrival.
- By reasoning, a state transfer can replace the first departure's key by that of a later move. That tablet cannot name the lost move, and a mate that took steps can.

| What would be left to try | Why it was not |
|---|---|
| The slot keeps each departure that names the last arrival, also in differences and under compression | An estimated 2.5 B on each forwarding record, and changes to the codec's models. It lists a move that an omitted entry has carried on to the winner. |
| The holder of the source writes the mark, and a holder of the destination retracts it | Every holder of the source would repair at once, and could mark a move that has won. |

**Test.** `answers/source_holder_lists_no_lost_move`, an expected failure.
