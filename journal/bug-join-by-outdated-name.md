# K76: a sync joined boards by outdated names

**Found by** an independent model tester of field use, and its second form by one of the clients.

**How it showed.** A tablet could not join a renamed board by its new name. If another board had taken over the old name, it joined the wrong one.

**Cause.** A device asks only for the names of boards that it does not know.

**Fix.** If a name stays unresolved, or the joined board turns out to have another, a further session asks for the peer's names of the known boards. They decide the join, and are not stored, since they have no stamps. A second tester found that a live sync then kept two sessions; the first now ends.

A third tester's tablet joined a closed board whose name a new one had taken. A join by name now always downloads the names of unknown boards, and resolves again if one of them has the name. That also finds a reused name at a peer that stores neither board.

Last, the tablet knew two boards that had swapped a name, and the peer stored neither. A join by name whose board the peer cannot send now compares the peer's names. Names have no stamps, so either side can have the later ones:
if the two give the name to different boards and no snapshot decides, it matches several, and nothing is joined. The error lists the ids.

**Test.** `join_by_new_name`, `join_by_reused_name`, `join_by_new_name_at_older_peer`, `live_join_opens_two_sessions`. Also `join_by_name_takes_closed_namesake`, `join_by_reused_name_through_relay`, `join_by_swapped_name_through_relay` and `join_by_swapped_name_at_outdated_relay`.

**Cost.** A mistyped name downloads every known name before it is refused. Not measured.
