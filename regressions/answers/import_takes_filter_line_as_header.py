"""Expected: a line above the header is ignored, or a message names it (C19).
Open: `Item,(All)` is taken as the header.
"""

import contextlib
import json

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

name = "Crew" if IS_CONTROL else "Item"
FILES = [
    (f"{name},(All)\n\nTitle,Item\nHose,h1\nPump,p1\n", "D/h1 D/p1", False),
    (f"Sorted by,{name},Ascending\nItem,2026,2027\nhose,30,40\npump,1,2\n", "D/hose D/pump", False),
    (f"{name},(All)\n\nItem,Count\nhose,4\npump,2\n", "D/hose D/pump", False),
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
