"""Expected: a join completes through a relay that meets an archive that has the board (B2, R10).
Open: in its first meeting the relay leaves its relay data to a mate whose archive is cut off. In the
control, the mate has no uplink.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create
from support.testbed import wait_until

fleet = Fleet()
archive, isolated_archive = (fleet.add_node(name, is_archive=True) for name in ("archive", "isolated"))
dispatcher, leader, relay, tablet = map(fleet.add_node, ("dispatcher", "leader", "relay", "tablet"))
crew_board = dispatcher.create_board("crew")
dispatcher.commit_operations(build_create(crew_board, "task"))
complete_meeting(dispatcher, archive)
for node in (leader, relay, tablet):
    complete_meeting(node, archive, join=[crew_board], metered=True)
complete_meeting(isolated_archive, archive)

complete_meeting(dispatcher, archive, live=True)
complete_meeting(relay, leader, live=True)
complete_meeting(tablet, relay, live=True)
if not IS_CONTROL:
    complete_meeting(leader, isolated_archive, live=True, metered=True)
time.sleep(7)
other_board = dispatcher.create_board("other")
dispatcher.commit_operations(build_create(other_board, "order"))
time.sleep(3)
tablet.change_replica_set(join=[other_board])

time.sleep(2)
complete_meeting(relay, archive, metered=True)
duration_s = wait_until(lambda: not tablet.get_status()["joining_board_count"], 20)
check_condition(duration_s is not None, "the join stays open after a complete meeting of its relay with the archive")
