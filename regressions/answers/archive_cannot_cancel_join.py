"""Expected: an archive refuses the join of a mistyped board id, or can leave it again (A4, A22).
0.4.0: it accepts the join and refuses the leave, so its status and every meeting report an open join for good.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

node = Fleet().add_node("device", is_archive=not IS_CONTROL)
statuses = [run_cli(node, "board", command, "0000000000000abc").returncode for command in ("join", "leave")]
count = node.get_status()["joining_board_count"]
check_condition(count == 0, f"join and leave exited with {statuses}, and joining_board_count is {count}")
