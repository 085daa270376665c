"""Expected: a delete that the closer had not seen is an `edit_after_close` conflict, also for a suffixed item (I30).
0.4.0: none is listed. The fingerprint hashes the suffixed id, and the deleted slot has lost its suffix.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_delete

fleet = Fleet()
alice = fleet.add_node("alice")
board = alice.create_board()
bob = add_holder(fleet, "bob", alice, board)
alice.commit_operations(build_create(board, "pump", counters={"count": 1}))
set_clocks(fleet, 60)
bob.commit_operations(build_create(board, "task" if IS_CONTROL else "pump", {"title": "Repair pump"}))
complete_meeting(alice, bob)
update_board(alice, board, closed=True)
task_id = next(item_id for item_id, item in bob.read_items(board).items() if not item["counters"])
bob.commit_operations(build_delete(board, task_id))
complete_meeting(alice, bob)
types = [conflict["type"] for conflict in alice.list_conflicts()]
check_condition("edit_after_close" in types, f"{task_id} was deleted after the closing, and the conflicts are {types}")
