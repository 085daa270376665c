"""Expected: a delete beats an earlier, concurrent move (I8).
An earlier version: for a task of 0.3.0, a move to a board that has held another item with its id wins.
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
boards = board_w, board_x, board_y, board_z = [archive.create_board(name) for name in "WXYZ"]
archive.commit_operations(build_create(board_y, "1"))
archive.commit_operations(build_delete(board_y, "1"), build_create(board_x, "1"))
tablet = add_holder(fleet, "tablet", archive, *boards)
upgrade_nodes(*fleet.nodes)
tablet.commit_operations(build_move(board_x, "1", board_y))
set_clocks(fleet, 60)
archive.commit_operations(build_delete(board_x, "1"))
sync_through(archive, tablet)
check_condition(not archive.read_items(board_y), "the earlier move has beaten the delete")
