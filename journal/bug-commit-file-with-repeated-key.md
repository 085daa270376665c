# `commit` ignored the first of two equal keys

**Found by** an independent model tester of the clients.

**How it showed.** A precondition with two `fields` checked only the second, so the transaction committed.

**Cause.** The command reads each operation and precondition into a map to resolve board names, and the map keeps the last value.

**Fix.** A repeated key is an error, as in the HTTP API.

**Test.** `commit_file_with_repeated_key`.

**Cost.** None.
