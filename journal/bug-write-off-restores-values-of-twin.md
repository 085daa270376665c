# After a write-off, a task of 0.3.0 got the values of its twin

**Found by** the random histories of an independent tester of the fixes of items.

**How it showed.** One title was gone, and the other showed twice.

**Cause.** The creates of one transaction have equal stamps, and the restoration of a value took the greater of the two.

**Fix.** Of such values it prefers one from a slot that moves or repairs connect with the task.

**Test.** `write_off_restores_values_of_twin`.

**Cost.** Not measured.
