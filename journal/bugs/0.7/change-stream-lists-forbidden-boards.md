# The change stream lists forbidden boards

**Found by** an independent tester, on real nodes.

**How it showed.** After a withdrawal had listed a board as removed, later events listed it as changed, and a client that read an event's boards got 403. The status counted it as active.

**Cause.** Subscriptions and the status took the engine's values, which know nothing of grants.

**Fix.** A subscription removes the boards that clients are refused, and keeps the event for its cursor. The status counts the boards as the list of boards has them.

**Test.** `answers/change_stream_lists_forbidden_board`.

**Cost.** One check of the marker for each board of an event. Not measured.
