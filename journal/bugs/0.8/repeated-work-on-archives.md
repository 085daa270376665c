# Two tasks repeated work that grows with the log

## The search for undecided moves

**How it showed.** After an outage, 80 to 88% of a simulated archive's time was in `scan_moves`.

**Cause.** A departure that arrives after a repair has settled the move that it names leaves its slot *undecided*, as an unnamed departure of a release before 0.6 does. Each such slot started a pass over the whole log,
without an interval while that had at most 131,072 entries. On a longer log a pass was always running.

**Fix.** Such a pass could find nothing: a named departure ends every move up to the one that it names. `MoveCheck::needs_log` reads only the newly visible entries, and starts a pass if one of their departures
names no move. A slot that has the mark of an undecided move starts one too, since only the log retracts that. Before, such a mark waited for a pass that something else had started.

**Rejected.** An interval for short logs too leaves a pass every 30 s, which is still most of a simulation's time. An index of all moves in memory grows with the tasks.

**Test.** `concurrent_moves_of_moved_tasks_cause_no_search_of_the_log` counts the scanned entries: 20,933 before, for ten conflicts and a log of 2,000.

## The causal walk

**How it showed.** Preparing an archive with 10.8 million writers did not end in 8 minutes.

**Cause.** Each step of 8,192 entries builds a cursor for every waiting writer. Its caller's set operations are linear in them too.

**Fix.** A step may walk one entry for every eight waiting writers, so all steps together examine each writer about eight times. Nothing changes below 65,536 writers.

**Cost.** Above that, a step applies more entries, and a local commit waits for it. Its time was linear in the writers before, too. Cursors that outlast a step would have left the caller quadratic.

**Test.** `a_walk_in_steps_examines_each_waiting_writer_a_bounded_number_of_times`
