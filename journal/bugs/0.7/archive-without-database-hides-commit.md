# An archive that lost its database hid its own commits

**Found by** fault injection at file calls, in 19 of 4,608 executions.

**Showed as** an acknowledged commit that the archive held back until a meeting returned a received transaction.

**Cause.** A commit follows all that its archive shows, and received entries had no second copy there.

**Fix.** [The log mirror](../../decisions/log-mirror.md).

**Test.** `safety/archive_without_database_hides_commit`, and `call_faults.rs`, whose exception for archives is removed.

**Cost.** See the decision.
