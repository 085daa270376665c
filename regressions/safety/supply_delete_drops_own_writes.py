"""Expected: if a concurrent, later create beats the delete of a supply, all additions count and the last value of each
field shows, also those of the deleting transaction. The control commits the same operations in two transactions.
0.6.0: a transaction that deletes a supply omits its `add` and `set`, so the supply returns without them.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_add, build_create, build_delete, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
first, second, third = (add_holder(fleet, name, archive, board) for name in ("first", "second", "third"))

first.commit_operations(build_create(board, "hose", {"status": "in stock"}, {"count": 40}))
operations = [build_set(board, "hose", status="used up"), build_add(board, "hose", -30), build_delete(board, "hose")]
for transaction in [operations[:2], operations[2:]] if IS_CONTROL else [operations]:
    first.commit_operations(*transaction)
set_clocks(fleet, 60)
second.commit_operations(build_create(board, "hose", {}, {"count": 40}))
sync_through(archive, first, second, third)
first.kill()
first.start()

items = [node.read_items(board)["hose"] for node in (archive, first, second, third)]
changes = send_query(archive, f"/v1/boards/{board}/item/history", id="hose")["changes"]
kinds = [operation["op"] for change in changes for operation in change["ops"]]
check_condition(
    items == [{"fields": {"status": "used up"}, "counters": {"count": 10}}] * 4
    and kinds == ["create", "set", "add", "delete", "create"],
    f"the devices show {items}, and the history has {kinds}",
)
