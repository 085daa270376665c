"""Expected: a follower downloads for itself once its leader has gone (R21, R10, B2).
0.4.0: its relay round has ended without a request, and the leader's departure starts no other. The leader
freezes, a tablet joins a board, and the leader is killed. The control kills it before the join.
"""

import signal
import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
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
for node in (leader, relay):
    complete_meeting(node, archive, live=True, metered=True)
time.sleep(7)

leader.kill() if IS_CONTROL else leader.process.send_signal(signal.SIGSTOP)
time.sleep(1)
tablet.change_replica_set(join=[other_board])
time.sleep(2)
leader.kill()
duration_s = wait_until(lambda: not tablet.get_status()["joining_board_count"], 120)
assert len(relay.get_status()["sessions"]) == 2
check_condition(duration_s is not None, "the join stays open although the relay has a live session with the archive")
