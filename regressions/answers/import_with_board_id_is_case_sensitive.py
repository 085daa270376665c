"""Expected: an import uses the active board with the row's name in any letter case (C15).
0.4.0: a row with another fleet's `board_id`, which an export gives each empty board, matches only the exact spelling.
The import creates a second board without a warning.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_supply

source, node = Fleet().add_node("source"), Fleet().add_node("destination")
board = source.create_board("Camp Supplies")
if IS_CONTROL:
    source.commit_operations(build_supply(board))
node.create_board("Camp supplies")
assert run_cli(node, "import", "-", stdin=run_cli(source, "export").stdout).returncode == 0
names = [board["name"] for board in node.send_request("GET", "/v1/boards")["boards"]]
check_condition(len(names) == 1, f"the boards are {names}")
