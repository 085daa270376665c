"""Expected: in a fleet that is wholly upgraded, a tablet with a verified board keeps the items that it shows (G5, B3,
B5). Without the fix: a rebase replaces the verified board with a crew mate's unverified snapshot, which 0.4.0 has
truncated.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.damaged_boards import create_suffixed_board
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_add
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_4()
fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
board = create_suffixed_board(fleet, depot)
complete_meeting(depot, archive)
archive.send_request("POST", "/v1/compact", {})
damaged = add_holder(fleet, "damaged", archive, board)
assert "10" not in damaged.read_items(board)
upgrade_nodes(archive, depot, use_release=use_release_0_5)
tablet = add_holder(fleet, "tablet", archive, board)
tablet.commit_operations(build_add(board, "10", -5), build_add(board, "20", 5))
shown_ids = tablet.read_items(board).keys()
assert len(shown_ids) == 101
for day_count in range(1, 11):
    set_persistent_clocks(fleet, day_count * DAY_S)
    depot.commit_operations(build_add(board, "30", -1))
    sync_through(archive, depot, damaged, round_count=1)
upgrade_nodes(*fleet.nodes)
if IS_CONTROL:
    complete_meeting(damaged, archive)
complete_meeting(tablet, damaged)
items = tablet.read_items(board)
check_condition(
    shown_ids <= items.keys(),
    f"the tablet has lost {sorted(shown_ids - items.keys())}, and shows its own transfer only on 20: {items['20']}",
)
