"""Expected: a repeated `request_id` writes nothing, also once its item is deleted (A5, O4).
0.5.0: a restored tablet that has the first transaction back only trimmed creates the item again, and that stays.
"""

from support.case import check_condition
from support.operations import build_create, build_delete
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
board = scenario.boards[1]
scenario.repeat_transaction([build_create(board, "new")], [build_delete(board, "new")], is_after_meeting=True)
outcome = scenario.read_outcome()
check_condition(outcome == [{"task": {}}, {}, {}], f"the boards have {outcome}, expected no item `new`")
