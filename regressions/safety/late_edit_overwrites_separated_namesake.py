"""Expected: an edit of a task never changes another task with its id (I9, I15).
Once: after the separation of merged tasks of 0.3.0 that have moved on, a late edit of one overwrites the other.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_w, board_x, board_y, board_z = [archive.create_board(name) for name in "WXYZ"]
archive.commit_operations(build_create(board_w, "1", {"title": "first"}))
archive.commit_operations(build_create(board_x, "1", {"title": "second"}))
alice, bob, carol = (add_holder(fleet, name, archive, *boards) for name in ("alice", "bob", "carol"))
upgrade_nodes(*fleet.nodes)
alice.commit_operations(build_move(board_w, "1", board_y))
bob.commit_operations(build_move(board_x, "1", board_y))
sync_through(alice, bob)
alice.commit_operations(build_move(board_y, "1", board_z))
set_clocks(fleet, 60)
carol.commit_operations(build_set(board_w, "1", title="first, edited"))
sync_through(archive, alice, bob)
sync_through(archive, carol, alice, bob)
titles = [sorted(item["fields"]["title"] for item in archive.read_items(board).values()) for board in boards]
check_condition(sorted(filter(None, titles)) == [["first, edited"], ["second"]], f"the boards show {titles}")
