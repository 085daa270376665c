"""Expected: a repeated delete of a task of 0.3.0 keeps the task that has taken its id since (A5, B1).
Once: the two commits do not count as copies of one request.
"""

from support.case import IS_CONTROL, check_condition
from support.operations import build_create, build_delete
from support.restored_tablet import RestoredTablet
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
scenario = RestoredTablet()
upgrade_nodes(*scenario.fleet.nodes)
scenario.read_outcome()
board = scenario.boards[0]
create = build_create(board, "task", {"note": "steep"})
scenario.repeat_transaction([build_delete(board, "task")], [create], is_after_meeting=True)
outcome = scenario.read_outcome()
check_condition(outcome[0] == {"task": {"note": "steep"}}, f"the boards have {outcome}, expected the later task")
