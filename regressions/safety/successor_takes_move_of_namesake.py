"""Expected: a move of a task never moves another task with its id (I8, I15).
Before: two tasks of 0.3.0 have merged, and one has got a successor. That takes over a concurrent move of the other.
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
boards = board_w, board_x, board_y, board_z = [archive.create_board(name) for name in "WXYZ"]
archive.commit_operations(build_create(board_w, "1", {"title": "first"}))
archive.commit_operations(build_create(board_x, "1", {"title": "second"}))
alice, bob = (add_holder(fleet, name, archive, *boards) for name in ("alice", "bob"))
upgrade_nodes(*fleet.nodes)
moves = [(alice, board_w, board_y), (bob, board_x, board_y), (alice, board_x, board_w), (bob, board_w, board_z)]
for index, (node, source, destination) in enumerate(moves):
    set_clocks(fleet, 60 * index)
    node.commit_operations(build_move(source, "1", destination))
sync_through(archive, alice, bob)
titles = [sorted(item["fields"]["title"] for item in archive.read_items(board).values()) for board in boards]
check_condition(titles == [["second"], [], [], ["first"]], f"the boards show {titles}")
