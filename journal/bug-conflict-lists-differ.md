# Open: devices with the same transactions list different lost moves

**Found by** the project's own comparison of shared transfers, and reduced to a case by an independent model tester of the record of requests.

**How it showed.** A move lost, and the task was then concurrently deleted on and moved from the winning board. The archive listed the conflict with the next board as `winner`, and a tablet with every board listed none. Under load the lists differed in all 36 runs that compared them, sometimes between two archives. The items were equal.

**Cause.** Not traced for this case. The mark of a lost move is a flag of a location key, and `relocate`, `close_conflicts` and `settle_locations` set and clear it depending on the order of arrival.

**Fix.** None, and none has been tried. Two other causes are fixed: [state transfers](bug-transfer-lists-false-lost-move.md), and the move that led to a winning delete. Left to try: derive the marks from the repairs alone, so that they merge in any order.

**Test.** `closed_move_conflict_stays_on_archive`, an expected failure.

**Cost.** None.
