"""A bound with a leading zero is text, as any such value of the command line, and is compared with all text.

A faulty build read `shift>=0600` as the number 600, and omitted `0700 hrs`, which release 0.6.0 lists.
"""

import contextlib
import json

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_create

SHIFTS = {"early": "0500", "day": "0630", "late": "0700 hrs", "split": "0800-1200"}

with contextlib.closing(Fleet()) as fleet:
    node = fleet.add_node("archive", is_archive=True)
    board = node.create_board()
    node.commit_operations(*(build_create(board, item, {"shift": shift}) for item, shift in SHIFTS.items()))
    result = run_cli(node, "find", "--where", 'shift>="0600"' if IS_CONTROL else "shift>=0600", "--json")
    assert result.returncode == 0, result.stderr
    items = sorted(row["item"] for row in json.loads(result.stdout)["rows"])
    check_condition(items == ["day", "late", "split"], f"shift>=0600 selects {items}")
