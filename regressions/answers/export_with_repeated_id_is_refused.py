"""Expected: importing an export gives the same boards and items (C12), and two boards can each have an item `1` (I15).
0.4.0: the import refuses the export of such boards, and imports nothing.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_create

source, destination = Fleet().add_node("source"), Fleet().add_node("destination")
for name, item in [("North", "1"), ("South", "2" if IS_CONTROL else "1")]:
    source.commit_operations(build_create(source.create_board(name), item, {"title": f"Patrol {name}"}))
exported = run_cli(source, "export", "--format", "jsonl").stdout
result = run_cli(destination, "import", "-", "--format", "jsonl", stdin=exported)
item_count = sum(len(content["items"]) for content in destination.read_snapshot()["boards"].values())
check_condition(item_count == 2, f"the import of an export created {item_count} of 2 items: {result.stderr.strip()}")
