"""Expected: `shift>=0600` selects each later time, also one that the command line has stored as a number.
Without the fix: a bound with a leading zero is only text, so it omits 1400 and 2200, which `shift>=600` lists.
In the control the bound has no leading zero.
"""

import contextlib
import json

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

SHIFTS = {"early": "0500", "day": "0630", "late": "1400", "night": "2200"}

with contextlib.closing(Fleet()) as fleet:
    node = fleet.add_node("archive", is_archive=True)
    board = node.create_board()
    for item, shift in SHIFTS.items():
        result = run_cli(node, "item", "create", item, "--board", board, f"shift={shift}")
        assert result.returncode == 0, result.stderr
    condition = "shift>=600" if IS_CONTROL else "shift>=0600"
    result = run_cli(node, "find", "--where", condition, "--json")
    assert result.returncode == 0, result.stderr
    items = sorted(row["item"] for row in json.loads(result.stdout)["rows"])
    check_condition(items == ["day", "late", "night"], f"{condition} selects {items}")
