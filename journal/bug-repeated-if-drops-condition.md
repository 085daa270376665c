# Of several conditions on one field, the command line sent only the last

**Found by** an independent model tester of the clients.

**How it showed.** A delete committed although one `--if` was false.

**Cause.** They were collected into one map.

**Fix.** Each is its own precondition.

**Test.** `repeated_if_drops_condition`.

**Cost.** Not measured.
