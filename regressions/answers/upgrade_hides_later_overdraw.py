"""Expected: an acceptance of release 0.4.0 does not close a later overdraw to the same count, also if the accepting
device's clock was behind the first draw (I27, O12). 0.4.0: no device lists the second overdraw.
"""

from support.api import accept_conflicts
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_add, build_draw, build_supply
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
archive.commit_operations(build_add(board, "hose", 3))
archive.commit_operations(build_draw(board, 3))

upgrade_nodes(archive, tablet)
sync_through(archive, tablet)
conflicts = {node.name: node.list_conflicts() for node in (archive, tablet)}
fleet.close()
check_condition(all(conflicts.values()), f"the second overdraw is not listed: {conflicts}")
