"""Expected: a tablet behind a relay gets the items that a holder of 0.4.0 has dropped, also if each of the relay's
windows with the archive is shorter than the snapshot (R4, B2, B3).
Without the fix: the holder completes the relay's partial snapshot, which makes it unverified. Each window starts
again, and the tablet's board stays truncated.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.damaged_boards import create_suffixed_board
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_in_window, sync_through
from support.operations import build_add, build_large_task
from support.upgrades import upgrade_nodes, use_release_0_4

ROUND_TRIP_COUNT, WINDOW_BYTES = 30, 300_000 if IS_CONTROL else 30_000

use_release_0_4()
fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
board = create_suffixed_board(fleet, depot)
depot.commit_operations(*(build_large_task(board, f"task-{index}", 1_000) for index in range(100)))
complete_meeting(depot, archive)
archive.send_request("POST", "/v1/compact", {})
holder = add_holder(fleet, "holder", archive, board)
upgrade_nodes(*fleet.nodes)
damaged, relay = fleet.add_node("damaged"), fleet.add_node("relay")
for node in (damaged, relay):
    node.create_board(node.name)
sync_through(archive, damaged, relay)
damaged.change_replica_set(join=[board])
set_persistent_clocks(fleet, 1_800)
for peer in (archive, damaged, holder, damaged, damaged):
    complete_meeting(relay, peer)
assert "10" not in damaged.read_items(board)
for trip_index in range(1, ROUND_TRIP_COUNT + 1):
    set_persistent_clocks(fleet, trip_index * 8 * 3_600)
    depot.commit_operations(build_add(board, "20", 1))
    complete_meeting(depot, archive)
    sync_in_window(relay, archive, WINDOW_BYTES)
    complete_meeting(relay, holder)
    complete_meeting(relay, damaged)
items, expected = damaged.read_items(board), archive.read_items(board)
fleet.close()
check_condition(
    items == expected,
    f"after {ROUND_TRIP_COUNT} round trips the tablet lacks {sorted(expected.keys() - items.keys())}",
)
