"""Expected: up to 49 lines above the header are ignored with a warning (C19).
The trigger is the cell `Item` in such a line. The control has `Title` there.
"""

import contextlib

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

with contextlib.closing(Fleet()) as fleet:
    node = fleet.add_node("archive", is_archive=True)
    preamble = "Sorted by," + ("Title" if IS_CONTROL else "Item")
    files = {
        "Narrow": f"{preamble}\nItem,Count\nhose,40\npump,2\n",
        "Wide": f"{preamble},\n,,\nItem,Title,Count\nhose,Hose,40\npump,Pump,2\n",
    }
    failures = []
    for name, text in files.items():
        board = node.create_board(name)
        result = run_cli(node, "import", "-", "--board", name, stdin=text)
        if sorted(node.read_items(board)) != ["hose", "pump"]:
            failures.append((name, result.returncode, result.stderr, node.read_items(board)))
    check_condition(not failures, f"expected the items hose and pump: {failures}")
