"""Expected: one tablet's --uplink-quota does not stop a crew mate without a quota from relaying (B2, R15, R21).
0.4.0: the tablet over its quota still claims to download the relay data, so the mate's complete meetings bring none.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_create, build_large_task

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
leader = fleet.add_node("leader", "--uplink-quota", "50000000" if IS_CONTROL else "50000")
dispatcher, mate, visitor = (fleet.add_node(name) for name in ("dispatcher", "mate", "visitor"))
crew_board, board = dispatcher.create_board("crew"), dispatcher.create_board("visitor")
complete_meeting(dispatcher, archive)
for node, own_board in [(leader, crew_board), (mate, crew_board), (visitor, board)]:
    complete_join(node, archive, own_board)
complete_meeting(visitor, mate)
complete_meeting(mate, leader, live=True)
complete_meeting(leader, archive, live=True, metered=True)

# This upload exhausts the leader's quota.
leader.commit_operations(build_large_task(crew_board, "photo", 100_000))
while leader.get_status()["unarchived_count"]:
    time.sleep(0.2)

# The task on the crew's board makes the leader ask at once.
for target in (board, crew_board):
    dispatcher.commit_operations(build_create(target, "urgent"))
complete_meeting(dispatcher, archive)
for _ in range(12):
    complete_meeting(mate, archive, metered=True)
    time.sleep(2)
    complete_meeting(visitor, mate)
items = visitor.read_items(board)
fleet.close()
check_condition("urgent" in items, "the mate did not carry the edit in 12 round trips")
