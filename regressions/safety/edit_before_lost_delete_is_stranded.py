"""Expected: an edit that is concurrent with a task's winning move ends on the task's new board, also if a delete that
follows the edit loses to that move (I8, I9, B2).
0.4.0: the edit stays in the deleted slot for good. A tablet's repair has settled the only key that led to that slot.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_x, board_y, board_z = [archive.create_board(name) for name in "XYZ"]
archive.commit_operations(build_create(board_x, "task", {"note": "Road open"}))
archive.commit_operations(build_move(board_x, "task", board_y))
alice, bob = (add_holder(fleet, name, archive, *boards) for name in ("alice", "bob"))
carol = add_holder(fleet, "carol", archive, board_y)

set_clocks(fleet, 60)
alice.commit_operations(build_move(board_y, "task", board_x))
sync_through(archive, alice, bob)
set_clocks(fleet, 120)
carol.commit_operations(build_set(board_y, "task", note="Road closed"))
carol.commit_operations(build_delete(board_y, "task"))
sync_through(archive, carol)

set_clocks(fleet, 180)
alice.commit_operations(build_move(board_x, "task", board_z))
if not IS_CONTROL:
    bob.commit_operations(build_set(board_x, "task", status="urgent"))
sync_through(alice, bob)
for node in (alice, bob):
    node.change_replica_set(leave=[board_y])
for day in range(1, 5):
    set_clocks(fleet, day * DAY_S)
    sync_through(archive, alice, bob, carol)
notes = {node.name: node.read_items(board_z)["task"]["fields"]["note"] for node in (archive, alice, bob)}
check_condition(set(notes.values()) == {"Road closed"}, f"after 4 days the note is {notes}, expected 'Road closed'")
