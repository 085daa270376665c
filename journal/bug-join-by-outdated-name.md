# K76: a sync joined boards by outdated names

**Found by** an independent model tester of field use, and its second form by one of the clients.

**How it showed.** A tablet could not join a renamed board by its new name. If another board had taken over the old name, it joined the wrong one.

**Cause.** A device asks only for the names of boards that it does not know.

**Fix.** If a name stays unresolved, or the joined board turns out to have another, a further session asks for the peer's names of the known boards. They decide the join, and are not stored, since they have no stamps. A second tester found that a live sync then kept two sessions; the first now ends.

**Left.** A reused name is noticed only if the joined board's data arrives in that sync (`join_by_reused_name_through_relay`). The names of a peer without the board may be older than the tablet's, so preferring them would join the wrong board in the opposite case. Telling the two apart needs stamps in the names' message.

**Test.** `join_by_new_name`, `join_by_reused_name`, `join_by_new_name_at_older_peer`, `live_join_opens_two_sessions`.

**Cost.** A mistyped name downloads every known name before it is refused. Not measured.
