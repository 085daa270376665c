"""Expected: history lists a new request of a restored tablet that shows its earlier transactions trimmed (G9).
Its operations carry a stamp of their own, as do the substitutes of 0.4.0, which history omits.
"""

from support.case import check_condition
from support.operations import build_set
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
board = scenario.boards[0]
edits = [[build_set(board, "task", status=status)] for status in ("started", "blocked")]
scenario.repeat_transaction(*edits, is_after_meeting=True)
transaction_id = scenario.tablet.commit_operations(build_set(board, "task", status="done"), request_id="new")
outcome = scenario.read_outcome()
changes = scenario.archive.send_request("GET", f"/v1/boards/{board}/item/history?id=task")["changes"]
check_condition(outcome[0] == {"task": {"status": "done"}}, f"expected the status 'done', got {outcome}")
check_condition(changes[-1]["transaction"] == transaction_id, f"expected {transaction_id} as the last of {changes}")
