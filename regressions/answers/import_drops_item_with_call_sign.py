"""Expected: a row with text beside its id is an item (C20). The control has `Engine 51` for `ENG 51`."""

import contextlib
import json

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

engine = "Engine" if IS_CONTROL else "ENG"
FILES = [
    (f"item,engine\nSUM,{engine} 51\nRID,{engine} 52\n", "D/RID D/SUM", False),
    ("item,title\n1e++17,a\n", "D/1e++17", False),
]
failures = []
for text, expected_ids, may_refuse in FILES:
    with contextlib.closing(Fleet()) as fleet:
        node = fleet.add_node("archive", is_archive=True)
        result = run_cli(node, "import", "-", "--board", "D", stdin=text)
        rows = map(json.loads, run_cli(node, "export", "--format", "jsonl").stdout.splitlines())
        ids = sorted(f"{row['board']}/{row['item']}" for row in rows)
        if ids != expected_ids.split() and not (may_refuse and result.returncode and not ids):
            failures.append((ids, result.returncode, result.stdout + result.stderr))
check_condition(not failures, failures)
