"""Expected: an import uses the board that has the row's name, or says that it does not (C14, C15).
A user copies an exported row, and changes its board but not its `board_id`. The control clears the `board_id`.
"""

import contextlib

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

with contextlib.closing(Fleet()) as fleet:
    node = fleet.add_node("archive", is_archive=True)
    first, second = node.create_board("Division A"), node.create_board("Division B")
    text = run_cli(node, "export", "Division A").stdout.rstrip().replace("Division A", "Division B") + "t1\n"
    if IS_CONTROL:
        text = text.replace("'" + first, "").replace(first, "")
    result = run_cli(node, "import", "-", stdin=text)
    check_condition(
        "t1" in node.read_items(second) or result.stderr,
        f"the row names Division B, and Division A has {list(node.read_items(first))}, without a warning",
    )
