# Any change of the replica set dropped the boards of a gateway

**Found by** an independent model tester, as a lead.

**How it showed.** After a request without joins, the gateway could serve no join until it met an archive.

**Cause.** `change_replica_set` ended the role also if the device got no board of its own.

**Fix.** On a gateway, a request without joins changes nothing.

**Test.** `a_gateway_keeps_its_boards_when_its_replica_set_stays_empty`.

**Cost.** None.
