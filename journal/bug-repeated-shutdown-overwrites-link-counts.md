# Releasing a stopped node overwrote a later run's link counts

**Found by** an independent model tester of the clients.

**How it showed.** The counts fell when the old object was collected.

**Cause.** Each call of `shutdown` saved them.

**Fix.** Only the first does.

**Test.** `test_bindings.py`.

**Cost.** Not measured.
