"""Expected: a board that its creator left before any meeting can be joined after a rebuild, with its name (S12, R11,
G14).
0.4.0: the rebuild skips created boards that were left. Without an archive, every join of the board stays open
permanently.
"""

import signal

from support.api import find_board_info, find_count
from support.case import IS_CONTROL, check_condition
from support.damage import truncate_database
from support.fleet import Fleet
from support.operations import build_supply

fleet = Fleet()
author, peer = fleet.add_node("author"), fleet.add_node("peer")
board = author.create_board("supplies")
author.commit_operations(build_supply(board, "hose", 40))
author.change_replica_set(leave=[board])
author.kill(signal.SIGTERM)
if not IS_CONTROL:
    truncate_database(author)
author.start()
for node in fleet.nodes:
    node.change_replica_set(join=[board])
for _ in range(4):
    author.sync_with(peer)
    peer.sync_with(author)
results = {node.name: (find_board_info(node, board)["name"], find_count(node, board, "hose")) for node in fleet.nodes}
check_condition(
    set(results.values()) == {("supplies", 40)}, f"expected ('supplies', 40), got {results} after 8 meetings"
)
