"""Expected: a command commits only if every `--if` and `--if-unset` holds (C9, A6).
0.4.0: of several conditions on one field only the last is sent, so the command commits although `--if status=open` is
false.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_create

node = Fleet().add_node("tablet")
board = node.create_board()
node.commit_operations(build_create(board, "t1", {"status": "done"}))
result = run_cli(node, "item", "delete", "t1", "--if", "status=open", *["--if", "status=done"] * (not IS_CONTROL))
check_condition("t1" in node.read_items(board), f"the task was deleted; the exit status is {result.returncode}")
