# K87: `departures` named the destination of an earlier item with the id

**Found by** an independent model tester of the clients.

**How it showed.** A tablet whose clock was 60 s slow moved a task with a reused id. The departure named the board of the earlier, deleted task.

**Cause.** `find_departure` takes the highest stamp among the slots with the id, and a move followed only the stamps of its own slot.

**Fix.** In `choose_time`, a task that leaves a board follows the location keys of every slot with its id there. A move that 0.4.0 has written keeps its stamp.

**Test.** `departure_of_earlier_item`.

**Cost.** Not measured.
