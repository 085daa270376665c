# K3: A join lost a dependency, so an effect showed without its cause and a draw counted twice

**Found by** two independent model testers, of replication and of the clients' record.

**How it showed.** Two crew mates waited for the same join, and one caught up at the other. Its next commit did not follow an entry of the joined board. A newcomer that joined from it applied that entry twice.

**Cause.** A sender may answer with its own dependencies as heads. They follow what it shows, but not an entry that is visible only as the head of an open join, or on a former gateway. The receiver counted every delivered entry as preceding those heads.

**Fix.** The receiver counts only entries with a slice on the scope. For receivers of 0.4.0, the sender adds the other delivered entries to its heads. Either change is enough.
A sender whose boards are unverified, or show a written-off entry, does not use its own dependencies.

**Tests.** `meetings/snapshots.rs`; `model/heads.rs`, which checks every summary, every board's and snapshot's heads and the dependencies against the true graph; the cases `join_loses_dependency`, `join_doubles_addition` and `mixed_crew_keeps_dependency`.

**Cost.** Not measured.
