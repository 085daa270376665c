"""Expected: an upgrade keeps the tasks that release 0.5.0 has separated, with their edits (I15).
Once: a delete of a merged item counted for another task than that whose values its author saw.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release, use_release_0_5

use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_a, board_b, board_c = sorted(archive.create_board() for _ in range(3))
archive.commit_operations(build_create(board_a, "1", {"title": "first"}))
archive.commit_operations(build_create(board_b, "1", {"title": "second"}))
tablet = add_holder(fleet, "tablet", archive, *boards)
for source, destination in [(board_a, board_c), (board_b, board_a), (board_c, board_b)]:
    tablet.commit_operations(build_move(source, "1", destination))
# Release 0.3.0 shows the arrived task with the values that the other has left.
assert tablet.read_items(board_b)["1"]["fields"] == {"title": "second"}
if not IS_CONTROL:
    tablet.commit_operations(build_delete(board_b, "1"))
use_release_0_5()
for node in fleet.nodes:
    node.kill()
    node.start()
sync_through(archive, tablet)
for board in boards:
    for item in tablet.read_items(board):
        tablet.commit_operations(build_set(board, item, status="edited under 0.5.0"))
sync_through(archive, tablet)
expected = [archive.read_items(board) for board in boards]
upgrade_nodes(*fleet.nodes)
sync_through(archive, tablet)
shown = [archive.read_items(board) for board in boards]
check_condition(shown == expected, f"the boards show {shown}, and before the upgrade {expected}")
