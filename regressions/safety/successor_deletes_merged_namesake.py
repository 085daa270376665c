"""Expected: a task survives concurrent moves of another task with its id (B1, I15).
Once: two tasks of 0.3.0 merge on a board, and a later move of one to a successor deletes both there.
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
boards = board_w, board_x, board_y = [archive.create_board(name) for name in "WXY"]
archive.commit_operations(build_create(board_w, "1", {"title": "first"}))
archive.commit_operations(build_create(board_x, "1", {"title": "second"}))
alice, bob, carol = (add_holder(fleet, name, archive, *boards) for name in ("alice", "bob", "carol"))
upgrade_nodes(*fleet.nodes)
alice.commit_operations(build_move(board_w, "1", board_y))
bob.commit_operations(build_move(board_x, "1", board_y))
set_clocks(fleet, 60)
bob.commit_operations(build_move(board_w, "1", board_x))
sync_through(archive, bob, alice, carol)
titles = [sorted(item["fields"]["title"] for item in archive.read_items(board).values()) for board in boards]
check_condition(titles == [[], ["first"], ["second"]], f"of two tasks the boards show {titles}")
