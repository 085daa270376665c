"""Expected: a repeated `request_id` writes nothing (A5). Once: a restored tablet that retries before any meeting
commits again, and its `move` beats a crew mate's later one (L4).
"""

from support.case import check_condition
from support.operations import build_move
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
first, second, third = scenario.boards
moves = [build_move(first, "task", second)], [build_move(second, "task", third)]
scenario.repeat_transaction(*moves, is_after_meeting=False)
outcome = scenario.read_outcome()
check_condition(outcome == [{}, {}, {"task": {}}], f"expected the task on `third`, got {outcome}")
