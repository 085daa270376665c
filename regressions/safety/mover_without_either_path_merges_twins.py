"""Expected: moves and an edit destroy no task (B1, I5). Once: one transaction of 0.3.0 has created an id twice, and a
tablet that stores neither path moves one task to the board that the other has left. The next conflict there joins them.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_w, board_x, board_y, board_z = [archive.create_board(name) for name in "WXYZ"]
archive.commit_operations(
    build_create(board_x, "1", {"title": "first"}), build_create(board_y, "1", {"title": "second"})
)
tablet = add_holder(fleet, "tablet", archive, board_x, board_z)
upgrade_nodes(*fleet.nodes)
archive.commit_operations(build_move(board_x, "1", board_w))
archive.commit_operations(build_move(board_y, "1", board_z))
sync_through(archive, tablet)
tablet.commit_operations(build_move(board_z, "1", board_x))
sync_through(archive, tablet)
tablet.commit_operations(build_move(board_x, "1", board_z))
archive.commit_operations(build_set(board_x, "1", status="done"))
sync_through(archive, tablet)
titles = [sorted(item["fields"]["title"] for item in archive.read_items(board).values()) for board in boards]
check_condition(titles == [["first"], [], [], ["second"]], f"the boards show {titles}")
