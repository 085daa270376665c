"""Expected: `commit` refuses an operation or a precondition with a repeated key, as the HTTP API does (C7, A24).
0.4.0: the last value counts, so a precondition with two `fields` checks only the second.
"""

from support.case import check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_create

tablet = Fleet().add_node("tablet")
board = tablet.create_board("Tasks")
tablet.commit_operations(build_create(board, "t1", {"status": "open", "crew": 7}))
target = '"board":"Tasks","item":"t1"'
precondition = "{" + target + ',"fields":{"status":"done"},"fields":{"crew":7}}'
text = '{"ops":[{"op":"delete",' + target + '}],"preconditions":[' + precondition + "]}"
result = run_cli(tablet, "commit", "-", stdin=text)
check_condition("t1" in tablet.read_items(board) and "occurs twice" in result.stderr, f"the commit gave {result}")
