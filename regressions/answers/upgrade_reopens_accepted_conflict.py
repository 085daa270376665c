"""Expected: a conflict that was accepted under release 0.4.0 stays closed after the upgrade, unless its item changes
(I27, O12). An earlier fix: if the accepting device's clock was behind the draw's stamp, every device lists the overdraw
again.
"""

from support.api import accept_conflicts
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_draw, build_supply
from support.upgrades import upgrade_nodes, use_release_0_4

use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board, count=1))
tablet = add_holder(fleet, "tablet", archive, board)
if not IS_CONTROL:
    tablet.send_request("PUT", "/v1/clock", {"offset_s": 120})
tablet.commit_operations(build_draw(board, 3))
sync_through(archive, tablet)
accept_conflicts(archive)
sync_through(archive, tablet)
assert archive.list_conflicts() == tablet.list_conflicts() == []

upgrade_nodes(archive, tablet)
sync_through(archive, tablet)
conflicts = {node.name: node.list_conflicts() for node in (archive, tablet)}
fleet.close()
check_condition(not any(conflicts.values()), f"the accepted overdraw is listed again: {conflicts}")
