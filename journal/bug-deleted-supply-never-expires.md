# A deleted supply's values no longer expired

**Found by** an independent model tester of the fixes to items, before they were released.

**How it showed.** Joining a board with 50 deleted supplies took 380 kB instead of 1 kB.

**Cause.** The [first fix of the expiry](bug-expiry-destroys-live-task.md) left supplies out, since a supply cannot be pending.

**Fix.** Its values become tombstones with unchanged stamps and an arrival, which no other tombstone of a supply has. If a concurrent, later create revives the supply, an archive restores them from its log.

**Test.** `deleted_supply_never_expires`, and `a_late_create_shows_the_fields_of_a_deleted_supply`.

**Cost.** Until that restoration arrives, the revived supply shows only the fields of the later create.
