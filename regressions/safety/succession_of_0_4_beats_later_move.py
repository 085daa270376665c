"""Expected: of two concurrent moves the later wins (I8).
0.4.0 lets the earlier one win if it gives a task of 0.3.0 a birth. The upgrade must undo that.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move
from support.upgrades import upgrade_nodes, use_previous_release, use_release_0_4

use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_x, board_y, board_z = [archive.create_board(name) for name in "XYZ"]
for operation in (build_create(board_z, "1"), build_delete(board_z, "1"), build_create(board_x, "1")):
    archive.commit_operations(operation)
alice, bob = (add_holder(fleet, name, archive, *boards) for name in ("alice", "bob"))
upgrade_nodes(archive)
if not IS_CONTROL:
    use_release_0_4()
for node in (alice, bob):
    node.kill(signal.SIGTERM)
    node.start()
alice.commit_operations(build_move(board_x, "1", board_z))
set_persistent_clocks(fleet, 60)
bob.commit_operations(build_move(board_x, "1", board_y))
sync_through(alice, bob)
upgrade_nodes(alice, bob)
sync_through(archive, alice, bob)
counts = [len(archive.read_items(board)) for board in boards]
check_condition(counts == [0, 1, 0], f"the boards have {counts} copies, expected [0, 1, 0]")
