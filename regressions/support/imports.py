"""Imports CSV text on a new archive."""

import contextlib
import json

from support.cli import run_cli
from support.fleet import Fleet


def import_ids(text, *options):
    """Returns the command's result, and each imported item as BOARD/ID. Rows without a board go to D."""
    with contextlib.closing(Fleet()) as fleet:
        node = fleet.add_node("archive", is_archive=True)
        result = run_cli(node, "import", "-", "--board", "D", *options, stdin=text)
        rows = map(json.loads, run_cli(node, "export", "--format", "jsonl").stdout.splitlines())
        return result, sorted(f"{row['board']}/{row.get('item')}" for row in rows)
