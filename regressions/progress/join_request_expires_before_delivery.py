"""Expected: a join completes along a chain of complete local meetings that repeats (Saved, Joins).
0.5.0: the last relay drops the request and its snapshots after four days, just before it meets the joiner again.
"""

import itertools

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

RELAY_COUNT, ROUND_TRIP_COUNT = 2, 8
MEETING_INTERVAL_S = (20 if IS_CONTROL else 25) * 3_600

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_create(board, "task"))
relays = [add_holder(fleet, f"relay-{index}", archive, archive.create_board()) for index in range(RELAY_COUNT)]
joiner = add_holder(fleet, "joiner", archive, archive.create_board())
joiner.change_replica_set(join=[board])

meetings, offset_s = list(itertools.pairwise([archive, *relays, joiner])), 0
for _ in range(ROUND_TRIP_COUNT):
    for peer, node in meetings + meetings[-2:0:-1]:
        offset_s += MEETING_INTERVAL_S
        set_clocks_and_wait(fleet, offset_s)
        complete_meeting(node, peer)
is_joined = joiner.get_status()["joining_board_count"] == 0
check_condition(is_joined, f"the join is open after {ROUND_TRIP_COUNT} round trips")
