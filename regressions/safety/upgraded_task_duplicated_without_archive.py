"""Expected: after concurrent moves, a task of 0.3.0 is on one board, also without an archive (I8, I12, G14).
0.4.0 and an earlier fix: only an archive overrules the old task that has returned, so every tablet shows two for good.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
hub = fleet.add_node("hub", is_archive=IS_CONTROL)
boards = board_x, board_y, board_z = [hub.create_board(name) for name in "XYZ"]
hub.commit_operations(build_create(board_z, "1", {"title": "Lay hose"}))
hub.commit_operations(build_delete(board_z, "1"))
hub.commit_operations(build_create(board_x, "1", {"title": "Evacuate school"}))
alice, bob = (add_holder(fleet, name, hub, *boards) for name in ("alice", "bob"))
upgrade_nodes(*fleet.nodes, signal_number=signal.SIGKILL)

alice.commit_operations(build_move(board_x, "1", board_z))
set_clocks(fleet, 60)
bob.commit_operations(build_move(board_x, "1", board_y))
if not IS_CONTROL:
    bob.commit_operations(build_move(board_y, "1", board_x))
for day in range(1, 5):
    set_clocks(fleet, day * DAY_S)
    sync_through(hub, alice, bob)
shown = {
    node.name: [name for name, board in zip("XYZ", boards, strict=False) if node.read_items(board)]
    for node in fleet.nodes
}
check_condition(all(len(names) == 1 for names in shown.values()), f"after 4 days the one task is on the boards {shown}")
