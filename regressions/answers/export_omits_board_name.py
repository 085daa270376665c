"""Expected: an export is one atomic snapshot, and its import gives the same boards (C12, C13).
0.4.0: it reads the names before the snapshot, so a board that is created in between is exported without its name.
"""

import json
import threading

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

node = Fleet().add_node("archive", is_archive=True)
creator = threading.Thread(target=lambda: [node.create_board(f"Division {index}") for index in range(1500)])
creator.start()
if IS_CONTROL:
    creator.join()
rows = [
    json.loads(line) for _ in range(20) for line in run_cli(node, "export", "--format", "jsonl").stdout.splitlines()
]
creator.join()
unnamed_rows = [row for row in rows if not row.get("board")]
assert rows
check_condition(not unnamed_rows, f"20 exports have {len(unnamed_rows)} boards without a name: {unnamed_rows[:1]}")
