"""Expected: a repeated `request_id` writes nothing (A5). Once: a restored tablet that retries before any meeting
commits again, and its `create` beats a crew mate's later edit (L4).
"""

from support.case import check_condition
from support.operations import build_create, build_set
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
board = scenario.boards[1]
request, edit = build_create(board, "new", {"status": "open"}), build_set(board, "new", status="done")
scenario.repeat_transaction([request], [edit], is_after_meeting=False)
items = scenario.read_outcome()[1]
check_condition(items == {"new": {"status": "done"}}, f"expected the status 'done', got {items}")
