"""Expected: a tablet joins a board with an import of 0.5.0 at an upgraded archive or tablet (B2, B11, R26, R27).
An undone fix: if a count is negative only without an import's initial value, the two releases encode its slot with
different flags. Each snapshot of the board then fails its checksum, and every meeting of the joiner ends incomplete.
"""

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_draw, build_supply
from support.upgrades import upgrade_nodes, use_release_0_5

use_release_0_5()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board("Cache")
crew = add_holder(fleet, "crew", archive, board)
crew.commit_operations(build_create(board, "hose", counters={"damaged": 1}))
set_persistent_clocks(fleet, 3_600)
archive.send_request(
    "POST", "/v1/transactions" + ("" if IS_CONTROL else "?is_import=true"), {"ops": [build_supply(board)]}
)
archive.commit_operations(build_draw(board, 3))
sync_through(archive, crew)

upgrade_nodes(*fleet.nodes)
joiner = fleet.add_node("joiner", "--clock-offset-s", "3600")
joiner.change_replica_set(join=[board])
errors = [joiner.sync_with(peer).get("error") for peer in (archive, crew) * 3]
count = find_active_count(joiner, board)
check_condition(count is not None, f"the join is open after 6 meetings, which ended with {set(errors)}")
