"""Expected: the rows of one board name go to one board, also if only some have a `board_id`, and the import can be run
again (C15, C17).
0.4.0: after rows are added to another fleet's export of an empty board, the import creates the board twice, and a
second run is refused as ambiguous.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

source, node = Fleet().add_node("source"), Fleet().add_node("destination")
board = source.create_board("Camp")
text = run_cli(source, "export").stdout + f"Camp,{board if IS_CONTROL else ''},t1\n"
statuses = [run_cli(node, "import", "-", stdin=text).returncode for _ in range(2)]
names = [board["name"] for board in node.send_request("GET", "/v1/boards")["boards"]]
check_condition(
    len(names) <= 1 and statuses[0] == statuses[1], f"the imports exited with {statuses}; the boards are {names}"
)
