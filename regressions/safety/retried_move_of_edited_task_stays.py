"""Expected: a repeated `request_id` writes nothing, so a later move stays (A5, O4).
0.4.0 and an earlier fix: a restored tablet that has the first transaction back only trimmed moves the task again. It
does not undo that if the task has been edited since.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.operations import build_move, build_set
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
first, second, _ = scenario.boards
moves = [build_move(first, "task", second)], [build_move(second, "task", first)]
scenario.repeat_transaction(*moves, is_after_meeting=True)
set_persistent_clocks(scenario.fleet, 1200)
scenario.tablet.commit_operations(build_set(first if IS_CONTROL else second, "task", status="done"))
outcome = scenario.read_outcome()
check_condition(outcome == [{"task": {"status": "done"}}, {}, {}], f"expected the task on `first`, got {outcome}")
