"""Expected: a join completes through a relay with a live uplink to an archive that has the board (B2, R10).
0.4.0: the relay leaves its relay data to a crew mate whose archive is cut off from that one. In the
control, the mate has no uplink.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create, build_set

fleet = Fleet()
archive, isolated_archive = (fleet.add_node(name, is_archive=True) for name in ("archive", "isolated"))
dispatcher, leader, relay, tablet = map(fleet.add_node, ("dispatcher", "leader", "relay", "tablet"))
crew_board = dispatcher.create_board("crew")
dispatcher.commit_operations(build_create(crew_board, "task"))
complete_meeting(dispatcher, archive)
for node in (leader, relay, tablet):
    complete_meeting(node, archive, join=[crew_board], metered=True)
complete_meeting(isolated_archive, archive)

other_board = dispatcher.create_board("other")
dispatcher.commit_operations(build_create(other_board, "order"))
complete_meeting(dispatcher, archive, live=True)
complete_meeting(relay, leader, live=True)
complete_meeting(tablet, relay, live=True)
if not IS_CONTROL:
    complete_meeting(leader, isolated_archive, live=True, metered=True)
complete_meeting(relay, archive, live=True, metered=True)
tablet.change_replica_set(join=[other_board])

for index in range(120):
    dispatcher.commit_operations(build_set(crew_board, "task", index=index))
    time.sleep(1)
    if not (is_joining := tablet.get_status()["joining_board_count"]):
        break
assert len(relay.get_status()["sessions"]) == 3
check_condition(not is_joining, "the join stays open although the relay has a live session with the archive")
