"""Expected: subtotals create no boards (C20).
Open: that of a board with one row does, and so does the next.
"""

import contextlib
import json

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

section, total = ("B,c,2\nB,f,3\nB Total,2,5\n", 6) if IS_CONTROL else ("B,c,5\nB Total,1,5\n", 5)
content = f"board,item,acres\nA,a,40\nA,b,2\nA Total,2,42\n{section}C,d,1\nC,e,2\nC Total,2,3\nGrand Total,{total},50\n"
FILES = [(content, "A/a A/b B/c " + "B/f " * IS_CONTROL + "C/d C/e", False)]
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
