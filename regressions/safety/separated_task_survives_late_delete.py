"""Expected: a task that a user has deleted stays deleted if only another task with its id is moved (I10, I15).
Once: an archive separates two tasks of 0.3.0, and gets a late move of one. It then ignores a delete of the other.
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
boards = board_v, board_w, board_x, board_z = [archive.create_board(name) for name in "VWXZ"]
archive.commit_operations(build_create(board_w, "1", {"title": "first"}))
archive.commit_operations(build_create(board_x, "1", {"title": "second"}))
alice, bob, carol = (add_holder(fleet, name, archive, *boards) for name in ("alice", "bob", "carol"))
upgrade_nodes(*fleet.nodes)

set_clocks(fleet, 20)
alice.commit_operations(build_move(board_w, "1", board_z))
set_clocks(fleet, 40)
bob.commit_operations(build_move(board_x, "1", board_z))
sync_through(archive, alice, bob)
set_clocks(fleet, 60)
carol.commit_operations(build_move(board_w, "1", board_v))
sync_through(archive, carol)
set_clocks(fleet, 80)
(item,) = [key for key, value in bob.read_items(board_z).items() if value["fields"]["title"] == "second"]
bob.commit_operations(build_delete(board_z, item))
sync_through(archive, alice, bob, carol)
titles = [sorted(item["fields"]["title"] for item in archive.read_items(board).values()) for board in boards]
check_condition(titles == [["first"], [], [], []], f"after the delete of 'second' the boards show {titles}")
