"""Expected: a device never shows one task on two of its boards (I12).
Before: one move gives a task of 0.3.0 a birth, while concurrent moves take it away and back. Tablets that have heard of
an archive show both until its repair arrives.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_x, board_y, board_z = [archive.create_board(name) for name in "XYZ"]
archive.commit_operations(build_create(board_z, "1", {"title": "Lay hose"}))
archive.commit_operations(build_delete(board_z, "1"))
archive.commit_operations(build_create(board_x, "1", {"title": "Evacuate school"}))
alice, bob = (add_holder(fleet, name, archive, *boards) for name in ("alice", "bob"))
upgrade_nodes(*fleet.nodes)

alice.commit_operations(build_move(board_x, "1", board_z))
set_clocks(fleet, 60)
bob.commit_operations(build_move(board_x, "1", board_y))
bob.commit_operations(build_move(board_y, "1", board_x))
sync_through(alice, bob)
counts = [len(alice.read_items(board)) for board in boards]
sync_through(archive, alice, bob)
assert [len(alice.read_items(board)) for board in boards] == [1, 0, 0]
check_condition(counts == [1, 0, 0], f"before it meets the archive, a tablet's boards have {counts} copies")
