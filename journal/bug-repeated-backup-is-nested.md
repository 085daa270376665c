# A second backup by the manual went inside the first

**Found by** an independent tester of the operator's tools, by reading.

**How it showed.** `cp -a` into an existing directory nests the copy, so a restore would bring back the first backup.

**Cause.** The command named one fixed destination.

**Fix.** Each backup gets a directory of its own.

**Test.** None: the fault was in the manual.

**Cost.** None.
