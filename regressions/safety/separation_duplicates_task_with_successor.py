"""Expected: concurrent moves of two tasks with one id leave each on one board (I12, I15). The binary: a task of 0.3.0
that has moved on to its namesake's first board shows there, and again on the board that it left.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_v, board_w, board_z = [archive.create_board(name) for name in "VWZ"]
archive.commit_operations(build_create(board_v, "1", {"title": "first"}))
archive.commit_operations(build_create(board_z, "1", {"title": "second"}))
alice, bob = (add_holder(fleet, name, archive, *boards) for name in ("alice", "bob"))
upgrade_nodes(*fleet.nodes)

set_clocks(fleet, 20)
alice.commit_operations(build_move(board_v, "1", board_w))
set_clocks(fleet, 40)
alice.commit_operations(build_move(board_z, "1", board_v))
sync_through(archive, alice)
set_clocks(fleet, 60)
bob.commit_operations(build_move(board_z, "1", board_w))
set_clocks(fleet, 80)
alice.commit_operations(build_move(board_w, "1", board_z))
sync_through(archive, bob, alice)
titles = [sorted(item["fields"]["title"] for item in archive.read_items(board).values()) for board in boards]
check_condition(titles == [[], ["second"], ["first"]], f"of two tasks the boards show {titles}")
