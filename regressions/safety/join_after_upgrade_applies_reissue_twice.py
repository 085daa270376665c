"""Expected: after an upgrade, a transaction that 0.3.0 wrote off on one of two archives counts once on a newcomer (O10,
O12, B5).
0.4.0: a newcomer that joins from an upgraded tablet before the reissue arrives counts the draw twice, for good.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_draw, build_supply
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
east, west = (fleet.add_node(name, is_archive=True) for name in ("east", "west"))
author = fleet.add_node("author")
board = author.create_board()
author.commit_operations(build_supply(board))
author.sync_with(east)
west.sync_with(east)
tablet, mate = (add_holder(fleet, name, east, board) for name in ("tablet", "mate"))
lost_id = author.commit_operations(build_draw(board, 10))
author.sync_with(west)
mate.sync_with(west, relay=False)
mate.commit_operations(build_draw(board, 1))
mate.sync_with(east, relay=False)
fleet.request_write_off(lost_id, east)
# The tablet gets the notice first, and then snapshots from the archive that has the transaction.
for node, peer in ((mate, east), (tablet, mate), (tablet, west)):
    node.sync_with(peer)
assert read_count(tablet, board) == 29

upgrade_nodes(*fleet.nodes)
newcomer = add_holder(fleet, "newcomer", mate if IS_CONTROL else tablet, board)
sync_through(east, west, tablet, mate, author, newcomer)
counts = {node.name: read_count(node, board) for node in fleet.nodes}
check_condition(set(counts.values()) == {29}, f"after draws of 10 and 1 from 40 the counts are {counts}")
