"""Expected: a delete beats the earlier, concurrent moves of its task (I8, B1).
One transaction of 0.3.0 created its id on two boards with different titles, and its title was edited since.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_v, board_w, board_y, board_z = sorted(archive.create_board(name) for name in "abcd")
archive.commit_operations(
    build_create(board_v, "1", {"title": "Lay hose"}), build_create(board_w, "1", {"title": "Evacuate"})
)
alice, bob = (add_holder(fleet, name, archive, *boards) for name in ("alice", "bob"))
upgrade_nodes(*fleet.nodes)
archive.commit_operations(build_delete(board_v, "1"))
if not IS_CONTROL:
    archive.commit_operations(build_set(board_w, "1", title="Evacuate school"))
sync_through(archive, alice, bob)
set_clocks(fleet, 60)
alice.commit_operations(build_move(board_w, "1", board_y))
alice.commit_operations(build_move(board_y, "1", board_v))
set_clocks(fleet, 120)
bob.commit_operations(build_delete(board_w, "1"))
sync_through(archive, alice, bob, round_count=5)
counts = [len(archive.read_items(board)) for board in boards]
expected = [0, 0, 0, 0]
check_condition(counts == expected, f"the boards have {counts} copies, expected {expected}: {archive.list_conflicts()}")
