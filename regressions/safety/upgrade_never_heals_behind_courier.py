"""Expected: an upgraded tablet that a courier links with an archive gets the items that 0.4.0 has dropped (B2, B3, B5).
Without the fix: relays are not asked for verified snapshots. The tablet is current each day, and its board stays
truncated.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.damaged_boards import create_suffixed_board
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_add
from support.upgrades import upgrade_nodes, use_release_0_4

use_release_0_4()
fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
board = create_suffixed_board(fleet, depot)
complete_meeting(depot, archive)
archive.send_request("POST", "/v1/compact", {})
damaged = add_holder(fleet, "damaged", archive, board)
assert "10" not in damaged.read_items(board)
courier = fleet.add_node("courier", "--courier")
if not IS_CONTROL:
    # A device with a board of its own is no gateway.
    courier.create_board("route")
upgrade_nodes(*fleet.nodes)
for day_count in range(1, 31):
    set_persistent_clocks(fleet, day_count * DAY_S)
    depot.commit_operations(build_add(board, "10", -1), build_add(board, "20", 1))
    for node, peer in [(depot, archive), (courier, archive), (courier, damaged)]:
        complete_meeting(node, peer)
items, expected = damaged.read_items(board), archive.read_items(board)
assert items["20"] == expected["20"]
check_condition(items == expected, f"after 30 round trips the tablet lacks {sorted(expected.keys() - items.keys())}")
