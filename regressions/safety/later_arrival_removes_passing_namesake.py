"""Expected: a task survives a concurrent move of another task with its id (B1, I15).
Once: a task of 0.3.0 passes through a board, and its namesake moves there later. The first is then on no board.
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
boards = board_v, board_w, board_x, board_y = [archive.create_board(name) for name in "VWXY"]
archive.commit_operations(build_create(board_v, "1", {"title": "first"}))
archive.commit_operations(build_create(board_x, "1", {"title": "second"}))
alice = add_holder(fleet, "alice", archive, board_v, board_w, board_y)
bob = add_holder(fleet, "bob", archive, board_v, board_w, board_x)
upgrade_nodes(*fleet.nodes)

set_clocks(fleet, 20)
alice.commit_operations(build_move(board_v, "1", board_w))
set_clocks(fleet, 40)
alice.commit_operations(build_move(board_w, "1", board_y))
set_clocks(fleet, 60)
bob.commit_operations(build_move(board_x, "1", board_w))
sync_through(archive, alice, bob)
titles = [sorted(item["fields"]["title"] for item in archive.read_items(board).values()) for board in boards]
check_condition(titles == [[], ["second"], [], ["first"]], f"of two tasks the boards show {titles}")
