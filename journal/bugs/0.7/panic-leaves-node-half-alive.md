# A panic in a task left a live peer undialed, or the node half alive

**Found by** the review of 0.6.0, by reading. No input is known that causes such a panic.

**How it showed.** After a panic in a session's task the session stayed listed, its `POST /v1/sync` hung, and its live peer was never dialed again.
After one in the task that accepts, dials, discovers or wakes live queries, the node ran on without that task.

**Cause.** A session was unregistered only at the normal end of its task, and nothing joined the other tasks.

**Fix.**

| a panic in | now |
|---|---|
| A session, an accepted handshake, or the dial of a neighbor | Ends that connection as a failure does. |
| The indexing of history | Is tried again with the next view. |
| A task that runs for the life of the node | Stops the node, as a panic of the writer does. `Node::shutdown` returns `Error::Panicked`, and the binary exits with status 1. |

Restarting those tasks was rejected: each would need a way to rebuild what it owns, and that code would never run in practice.

**Test.** The two tests in `supervisor.rs`, which inject panics.

**Cost.** Not measured.
