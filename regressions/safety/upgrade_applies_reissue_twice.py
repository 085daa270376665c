"""Expected: after an upgrade, a transaction that 0.3.0 wrote off on one of two archives counts once everywhere (O10,
O12, B5).
0.4.0: a tablet that was killed before its upgrade applies the reissue on top of the original, and differs for good.
"""

import signal

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_draw, build_supply
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
east, west = (fleet.add_node(name, is_archive=True) for name in ("east", "west"))
author, tablet, mate = (fleet.add_node(name) for name in ("author", "tablet", "mate"))
board = author.create_board()
author.commit_operations(build_supply(board))
author.sync_with(east)
west.sync_with(east)
for node in (tablet, mate):
    node.change_replica_set(join=[board])
    node.sync_with(east)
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

tablet.kill(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
upgrade_nodes(*fleet.nodes)
for _ in range(3):
    west.sync_with(east)
    for node in (tablet, mate, author):
        node.sync_with(east)
counts = {node.name: read_count(node, board) for node in fleet.nodes}
check_condition(set(counts.values()) == {29}, f"after draws of 10 and 1 from 40 the counts are {counts}")
