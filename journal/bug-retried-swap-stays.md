# Retried moves that exchanged two tasks with one id stayed

**Found by** an independent model tester of the fixes of retries.

**How it showed.** A restored tablet repeated three such moves. A crew mate's later moves and edits were lost on all devices, as on 0.4.0.

**Cause.** Since [retries are grouped by first board](bug-namesake-blocks-write-back.md), each group waits for the other to free the id.

**Fix.** A group may take an id that another frees. The groups that cannot be undone are removed until all others can.

**Test.** `retried_swap_stays`, and `retries_that_exchange_two_tasks_with_one_id_are_undone`.

**Cost.** Not measured.
