"""Expected: a join completes through a relay with an uplink of its own (B2, R10).
0.4.0: the relay leaves its relay data to a crew mate that has `--no-relay-on-accept`, and so never gets the
join request. The control omits that option.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create, build_set

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
crew_board, other_board = dispatcher.create_board("crew"), dispatcher.create_board("other")
dispatcher.commit_operations(build_create(crew_board, "task"), build_create(other_board, "order"))
complete_meeting(dispatcher, archive, live=True)
leader = fleet.add_node("leader", *["--no-relay-on-accept"] * (not IS_CONTROL))
relay, tablet = fleet.add_node("relay"), fleet.add_node("tablet")
for node in (leader, relay, tablet):
    complete_meeting(node, archive, join=[crew_board], metered=True)

complete_meeting(relay, leader, live=True)
complete_meeting(tablet, relay, live=True)
complete_meeting(leader, archive, live=True, metered=True)
complete_meeting(relay, archive, live=True, metered=True)
tablet.change_replica_set(join=[other_board])

for index in range(120):
    dispatcher.commit_operations(build_set(crew_board, "task", index=index))
    time.sleep(1)
    if not (is_joining := tablet.get_status()["joining_board_count"]):
        break
assert len(relay.get_status()["sessions"]) == 3
check_condition(not is_joining, "the join stays open although the relay has a live session with the archive")
