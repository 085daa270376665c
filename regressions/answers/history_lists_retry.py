"""Expected: history, conflicts, holders and the change stream count a repeated request once (A5, G9).
0.5.0: history lists the retry and its corrections, and the retried move is a conflict.
"""

from support.case import check_condition
from support.meetings import add_holder, sync_through
from support.operations import build_draw, build_move, build_supply
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
fleet, archive, tablet = scenario.fleet, scenario.archive, scenario.tablet
first, second, third = scenario.boards
supply_id = archive.commit_operations(build_supply(first, count=5))
scenario.read_outcome()
observer, absent = (add_holder(fleet, name, archive, first) for name in ("observer", "absent"))
cursor, ids = observer.read_snapshot()["cursor"], []
request = build_move(first, "task", second), build_draw(first, 3)


def send_request(node):
    ids.append(node.commit_operations(*request, request_id="request"))
    return ids[-1]


def list_transactions(path):
    return [change["transaction"] for change in archive.send_request("GET", path)["changes"]]


scenario.repeat_request(send_request, lambda node: node.commit_operations(build_move(second, "task", third)), False)
sync_through(archive, tablet, scenario.mate, observer)
first_id, retry_id = ids

history = list_transactions(f"/v1/boards/{first}/item/history?id=hose")
check_condition(history == [supply_id, first_id], f"the supply's history is {history}, expected only {first_id}")
history = list_transactions("/v1/devices/tablet/changes")
check_condition(history == [first_id], f"the tablet's changes are {history}, expected only {first_id}")
conflicts = [node.list_conflicts() for node in fleet.nodes]
check_condition(not any(conflicts), f"expected no conflict, got {conflicts}")
listed = [transaction for event in observer.read_events(cursor) for transaction in event["transactions"]]
listed = [transaction for transaction in listed if transaction in ids]
check_condition(listed == [first_id], f"the change stream lists {listed}, expected only {first_id}")
states = [tablet.get_transaction_state(transaction) for transaction in ids]
check_condition(states == ["archived"] * 2, f"the states are {states}, expected 'archived'")
holders = [archive.send_request("GET", f"/v1/transactions/{transaction}/holders") for transaction in ids]
check_condition(
    holders[0] == holders[1] and len(holders[0]["unconfirmed"]) == 1, f"expected one unconfirmed holder, got {holders}"
)
