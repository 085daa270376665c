"""Expected: a task whose move has beaten a delete, and which every device has shown since, still exists after the
retention period (I8, I21, G5, B1).
0.4.0: it disappears from every device 7 days later, without any user's operation. A tablet's repair has settled the
only key that led to the board of the delete, so that slot never learns of the winning move, and the archive expires it.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_x, board_y, board_z = [archive.create_board(name) for name in "XYZ"]
archive.commit_operations(build_create(board_x, "task", {"title": "Evacuate school"}))
archive.commit_operations(build_move(board_x, "task", board_y))
tablets = alice, bob, carol = [add_holder(fleet, name, archive, *boards) for name in ("alice", "bob", "carol")]

set_clocks(fleet, 60)
alice.commit_operations(build_move(board_y, "task", board_x))
sync_through(archive, alice, bob)
set_clocks(fleet, 120)
carol.commit_operations(build_delete(board_y, "task"))
sync_through(archive, carol)

set_clocks(fleet, 180)
alice.commit_operations(build_move(board_x, "task", board_z))
if not IS_CONTROL:
    bob.commit_operations(build_set(board_x, "task", status="urgent"))
sync_through(alice, bob)
sync_through(archive, *tablets)
assert all("task" in node.read_items(board_z) for node in fleet.nodes), "the last move must win"

# The fleet meets daily, and nobody writes. `compact` only spares the wait for the archive's next maintenance.
for day in range(1, 9):
    set_clocks(fleet, day * DAY_S)
    archive.send_request("POST", "/v1/compact")
    sync_through(archive, *tablets, round_count=2)
    lacking = [node.name for node in fleet.nodes if "task" not in node.read_items(board_z)]
    check_condition(not lacking, f"on day {day} the task has disappeared from {lacking}")
