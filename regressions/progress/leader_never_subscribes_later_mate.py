"""Expected: an edit reaches a crew mate at once through live sessions with its leader and the archive (R7, R21).
0.4.0: the leader does not subscribe to the boards of a mate that connects after its uplink. The archive takes their
edits for background news, which waits up to 159 s.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create
from support.testbed import wait_until

MAX_WAIT_S = 40

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher, leader, mate = (fleet.add_node(name) for name in ("dispatcher", "leader", "mate"))
crew_board, mate_board = dispatcher.create_board("crew"), dispatcher.create_board("mate")
complete_meeting(dispatcher, archive, live=True)
complete_meeting(leader, archive, join=[crew_board])
complete_meeting(mate, archive, join=[crew_board, mate_board])
if IS_CONTROL:
    complete_meeting(mate, leader, live=True)
complete_meeting(leader, archive, live=True, metered=True)
if not IS_CONTROL:
    complete_meeting(mate, leader, live=True)
# Pending inventories are sent within 30 s.
time.sleep(32)

dispatcher.commit_operations(build_create(mate_board, "order"))
delay_s = wait_until(lambda: "order" in mate.read_items(mate_board), MAX_WAIT_S, interval_s=0.2)
assert "order" in archive.read_items(mate_board)
check_condition(delay_s is not None, f"the mate lacks an edit that the archive has had for {MAX_WAIT_S} s")
