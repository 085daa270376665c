"""Expected: one tablet's small --relay-budget does not stop a crew mate with the default budget from relaying (B2, R10,
R21).
0.4.0: the mate leaves all relay data to the leader, which has no room for it, so the mate's complete meetings with the
archive never bring the snapshot that a visitor has asked for.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_large_task

ROUND_TRIP_COUNT = 20

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
leader = fleet.add_node("leader", "--relay-budget", "256MiB" if IS_CONTROL else "1MB")
dispatcher, mate, visitor = (fleet.add_node(name) for name in ("dispatcher", "mate", "visitor"))
crew_board, board = dispatcher.create_board("crew"), dispatcher.create_board("visitor")
for index in range(100):
    dispatcher.commit_operations(build_large_task(board, f"task-{index}", 10_000))
complete_meeting(dispatcher, archive)
for node in (leader, mate):
    complete_meeting(node, archive, join=[crew_board], metered=True)
complete_meeting(mate, leader, live=True)
complete_meeting(leader, archive, live=True, metered=True)

visitor.change_replica_set(join=[board])
for _ in range(ROUND_TRIP_COUNT):
    if not (joining_count := complete_meeting(visitor, mate)["joining_board_count"]):
        break
    complete_meeting(mate, archive, metered=True)
    time.sleep(2)
check_condition(
    not joining_count,
    f"the join is open after {ROUND_TRIP_COUNT} round trips of the mate, which carries "
    f"{mate.get_status()['relay_bytes']} B with a budget of 256 MiB",
)
