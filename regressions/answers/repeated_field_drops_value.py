"""Expected: a command that gives one field two values is refused, and writes nothing (C4).
0.4.0: it silently writes only one of them.
"""

from support.case import check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_create

node = Fleet().add_node("tablet")
board, destination = node.create_board("North"), node.create_board("South")
node.commit_operations(build_create(board, "t1"))
expected = node.read_items(board)
for arguments in (
    ("item", "create", "t2", "crew=1", "crew=2", "--board", board),
    ("item", "set", "t1", "crew=1", "crew=2"),
    ("item", "set", "t1", "crew=1", "--unset", "crew"),
    ("move", "t1", "--to", destination, "--set", "crew=1", "--set", "crew=2"),
):
    result = run_cli(node, *arguments)
    check_condition(result.returncode != 0 and '"crew"' in result.stderr, f"{arguments} gave {result}")
    check_condition(node.read_items(board) == expected, f"{arguments} has changed the board")
