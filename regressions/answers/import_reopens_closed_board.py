"""Expected: importing an export gives the same boards, so a closed one is closed (C12).
0.4.0: a file does not record that a board is closed.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

source, target = Fleet().add_node("source"), Fleet().add_node("target")
source.send_request("PATCH", f"/v1/boards/{source.create_board()}", {"closed": not IS_CONTROL})
assert run_cli(target, "import", "-", stdin=run_cli(source, "export").stdout).returncode == 0
(board,) = target.send_request("GET", "/v1/boards")["boards"]
check_condition(board["closed"] == (not IS_CONTROL), f"the imported board is {board}")
