"""Expected: a follower stops waiting once its leader's uplink has been silent for 15 s (R21).
0.4.0: that holds only during the leader's first download. The control closes the connection.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy
from support.meetings import complete_meeting
from support.operations import build_create
from support.testbed import wait_until

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher, leader, relay, tablet = map(fleet.add_node, ("dispatcher", "leader", "relay", "tablet"))
crew_board, other_board = dispatcher.create_board("crew"), dispatcher.create_board("other")
dispatcher.commit_operations(build_create(crew_board, "task"), build_create(other_board, "order"))
complete_meeting(dispatcher, archive)
for node in (leader, relay, tablet):
    complete_meeting(node, archive, join=[crew_board], metered=True)
complete_meeting(relay, leader, live=True)
complete_meeting(tablet, relay, live=True)
uplink = Proxy(archive)
complete_meeting(leader, uplink, live=True, metered=True)
complete_meeting(relay, archive, live=True, metered=True)
time.sleep(7)

if IS_CONTROL:
    uplink.close()
else:
    uplink.delay_s = 3600
time.sleep(1)
tablet.change_replica_set(join=[other_board])
duration_s = wait_until(lambda: not tablet.get_status()["joining_board_count"], 120)
is_uplink_open = len(leader.get_status()["sessions"]) == 2
check_condition(
    duration_s is not None and (is_uplink_open or IS_CONTROL), "the join waited for the timeout of the leader's uplink"
)
