"""Expected: a count that was accepted under release 0.4.0 is listed again if the item changes further (I27). The
binary: after a write from a fast clock on another board, an archive takes an overdraw that an offline tablet made an
hour after the acceptance for an accepted one, and closes it on every device.
"""

from support.api import accept_conflicts
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_add, build_create, build_draw, build_supply
from support.upgrades import upgrade_nodes, use_release_0_4

use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, other_board = archive.create_board("Cache"), archive.create_board("Other")
archive.commit_operations(build_supply(board, count=1))
archive.commit_operations(build_draw(board, 3))
tablet = add_holder(fleet, "tablet", archive, board)
fast = add_holder(fleet, "fast", archive, other_board)
fast.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else DAY_S})
fast.commit_operations(build_create(other_board, "task"))
sync_through(archive, fast)
set_clocks(fleet, 60)
accept_conflicts(archive)

set_clocks(fleet, 3600)
tablet.commit_operations(build_add(board, "hose", 10))
tablet.commit_operations(build_draw(board, 10))
sync_through(archive, tablet)
upgrade_nodes(archive, tablet)
set_clocks(fleet, 7200)
sync_through(archive, tablet)
conflicts = {node.name: node.list_conflicts() for node in (archive, tablet)}
check_condition(all(conflicts.values()), f"the overdraw that nobody has accepted is not listed: {conflicts}")
