"""Expected: on any board, `edit_after_close` lists exactly the items that differ from what the closer saw, also after a
second closing, and each can be accepted.
Without the fix: a restricted board lists the write of an equal value, which is sealed with another nonce.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_create, build_delete, build_set

fleet = Fleet()
first, second = fleet.add_node("medic-1"), fleet.add_node("medic-2")
fleet.run_command("grant", "medic-1", "medic-2", "medical", "--data-dir", first.directory)
group = {} if IS_CONTROL else {"access_group": "medical"}
board = first.send_request("POST", "/v1/boards", {"name": "Patients", **group})["id"]
items = ("equal", "changed", "deleted", "untouched", "earlier")
first.commit_operations(*(build_create(board, item, {"status": "open"}) for item in items))
first.commit_operations(build_delete(board, "earlier"))
second.sync_with(first, join=[board])
first.commit_operations(build_set(board, "equal", status="done"))
update_board(first, board, closed=True)
assert not first.list_conflicts()
second.send_request("PUT", "/v1/clock", {"offset_s": 5})
second.commit_operations(
    *(build_set(board, item, status="done") for item in ("equal", "changed")), build_delete(board, "deleted")
)
second.sync_with(first)
listed = [first.list_conflicts(), second.list_conflicts()]
update_board(first, board, closed=True)
listed.append(first.list_conflicts())
first.send_request("POST", "/v1/conflicts/accept", {"conflicts": [conflict["id"] for conflict in listed[0]]})
second.sync_with(first)
names = [[conflict["item"] for conflict in conflicts] for conflicts in (*listed, second.list_conflicts())]
check_condition(names == [["changed", "deleted"]] * 3 + [[]], f"the listed items are {names}")
