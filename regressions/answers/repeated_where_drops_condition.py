"""Expected: `board find` shows only items that satisfy every `--where`, or refuses two on one field (A10, C4).
The binary: it silently applies only the last condition on a field.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_create

node = Fleet().add_node("tablet")
board = node.create_board()
node.commit_operations(*(build_create(board, f"task-{status}", {"status": status}) for status in ("open", "assigned")))
first_condition = "crew=none" if IS_CONTROL else "status=open"
result = run_cli(node, "board", "find", board, "--where", first_condition, "--where", "status=assigned")
found = [item for item in ("task-open", "task-assigned") if item in result.stdout]
check_condition(len(found) != 1, f"the result {found} is neither the intersection nor the union of the conditions")
