"""Expected: a join completes through a relay that also has short windows with an archive (R10, R4).
0.4.0: passes. An earlier fix: each window starts to replace the relay's complete unverified snapshot, and discards it
at the first piece. The holder completes it again as unverified, so the next window starts again, and the join never
ends.
"""

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_in_window, sync_through
from support.operations import build_draw, build_large_task, build_supply
from support.upgrades import upgrade_nodes, use_release_0_4

ROUND_TRIP_COUNT = 20

use_release_0_4()
fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
board = depot.create_board()
depot.commit_operations(build_supply(board), *(build_large_task(board, f"task-{index}", 1_000) for index in range(100)))
for day_count in range(1, 11):
    set_persistent_clocks(fleet, day_count * DAY_S)
    depot.commit_operations(build_draw(board, 1))
    complete_meeting(depot, archive)
archive.send_request("POST", "/v1/compact", {})
# It lacks the board's history and meets no archive after its upgrade, so its board stays unverified.
holder = add_holder(fleet, "holder", archive, board)
upgrade_nodes(*fleet.nodes)
relay, joiner = fleet.add_node("relay"), fleet.add_node("joiner")
set_persistent_clocks(fleet, 10 * DAY_S)
for node in (relay, joiner):
    node.create_board(node.name)
sync_through(archive, relay, joiner)

joiner.change_replica_set(join=[board])
complete_meeting(relay, joiner)
for _ in range(ROUND_TRIP_COUNT):
    complete_meeting(relay, holder)
    if not IS_CONTROL:
        sync_in_window(relay, archive, 30_000)
    complete_meeting(relay, joiner)
count = find_active_count(joiner, board)
fleet.close()
check_condition(count == 30, f"after {ROUND_TRIP_COUNT} round trips the joiner shows {count}, expected 30")
