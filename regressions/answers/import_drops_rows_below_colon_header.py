"""Expected: each row is imported, or the file is refused (C14, C19). The control's first column name has no colon."""

import contextlib
import json

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

colon = "" if IS_CONTROL else ":"
FILES = [
    (f"Type{colon},Item\nKit,a\nKit,b\nItem,c\nKit,d\n", "D/a D/b D/c D/d", False),
    (f"Qty{colon},Item\n4,hose\n2,pump\n\nQty{colon},Item,Notes\n1,saw,x\n", "D/hose D/pump D/saw", True),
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
