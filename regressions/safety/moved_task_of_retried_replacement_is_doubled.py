"""Expected: a repeated request that replaces a task leaves one task, which follows a later move.
Otherwise: the retry's task is another item, which the move keeps beside the first commit's task.
"""

from support.case import check_condition
from support.operations import build_create, build_delete, build_move
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
first, second, third = scenario.boards
request = [build_delete(first, "task"), build_create(first, "task")]
scenario.repeat_transaction(request, [build_create(third, "unrelated")], True)
scenario.tablet.commit_operations(build_move(first, "task", second))
is_shown = ["task" in items for items in scenario.read_outcome()]
check_condition(is_shown == [False, True, False], f"the boards show the task: {is_shown}, expected only the second")
