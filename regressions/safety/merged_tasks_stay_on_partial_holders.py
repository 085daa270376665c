"""Expected: without an archive too, two tasks with one id survive concurrent moves to one board (B1, I15, G14).
Before: two of 0.3.0 merge, and no tablet stores every board that they have been on.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
alice = fleet.add_node("alice")
boards = board_w, board_x, board_y = [alice.create_board(name) for name in "WXY"]
alice.commit_operations(build_create(board_w, "1", {"title": "first"}))
alice.commit_operations(build_create(board_x, "1", {"title": "second"}))
bob = add_holder(fleet, "bob", alice, board_x, board_y)
carol = add_holder(fleet, "carol", alice, board_w, board_y)
upgrade_nodes(*fleet.nodes)
carol.commit_operations(build_move(board_w, "1", board_y))
bob.commit_operations(build_move(board_x, "1", board_y))
sync_through(carol, bob)
if IS_CONTROL:
    sync_through(alice, carol, bob)
titles = sorted(item["fields"]["title"] for item in carol.read_items(board_y).values())
check_condition(titles == ["first", "second"], f"Y shows the titles {titles}, expected 'first' and 'second'")
