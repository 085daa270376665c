# Of two values for one field, the command line silently used the last

**Found by** an independent model tester of the clients.

**How it showed.** `board find --where status=open --where status=assigned` listed only the assigned tasks.

**Cause.** The arguments were collected in a map, as were those of `item create`, `item set` with `--unset`, and `move --set`.

**Fix.** All four refuse two different values for one field.

**Test.** `repeated_where_drops_condition`, `repeated_field_drops_value`.

**Cost.** None.
