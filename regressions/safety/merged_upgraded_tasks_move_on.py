"""Expected: two tasks with one id survive concurrent moves to one board (B1, I15).
An earlier version: two of 0.3.0 stay merged if the result moves on before an archive sees it.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_w, board_x, board_y, board_z = [archive.create_board(name) for name in "WXYZ"]
archive.commit_operations(
    build_create(board_w, "1", {"title": "first"}), build_create(board_x, "1", {"title": "second"})
)
alice, bob = (add_holder(fleet, name, archive, *boards) for name in ("alice", "bob"))
upgrade_nodes(*fleet.nodes)
alice.commit_operations(build_move(board_w, "1", board_y))
bob.commit_operations(build_move(board_x, "1", board_y))
sync_through(alice, bob)
alice.commit_operations(build_move(board_y, "1", board_z))
sync_through(archive, alice, bob)
titles = [sorted(item["fields"]["title"] for item in archive.read_items(board).values()) for board in boards]
check_condition(sum(map(len, titles)) == 2, f"of two tasks the boards show {titles}")
