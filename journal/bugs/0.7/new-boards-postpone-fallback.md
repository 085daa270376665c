# New boards postponed a stale tablet's fallback

**Found by** a tester of the [fallback](../../decisions/fallback.md), before the release.

**How it showed.** A stale tablet behind two relays of 60 kB, whose user created a board each day, became current only in round trip 40, also after [a first fix](fallback-repeats-downloads.md).

**Cause.** The request opens after three rounds in which the staged snapshots have not grown by a sixteenth. Each new board is small enough for the relays, and its snapshot was such growth until the tablet had 17.

**Fix.** The wait records the active boards at its start, and only their snapshots count. The tester's script now ends in round trip 12, as does its control.

Leaving out all boards that the tablet has created was not built: their parts can be real progress.

**Cost.** The state has that set of boards while a stale tablet waits, and each round journals it. A tablet whose only progress is on later boards asks for a bundle sooner.

**Test.** `new_boards_postpone_fallback`
