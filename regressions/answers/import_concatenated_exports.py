"""Expected: two concatenated CSV exports with different columns are imported with their own field names, or the import
warns or refuses (C12, C19).
0.4.0: the second header becomes a board with the item `item`, and later values get the first header's field names,
without a warning.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_create


def read_all_items(node):
    return {
        item: value for content in node.read_snapshot()["boards"].values() for item, value in content["items"].items()
    }


fleet = Fleet()
source, target = fleet.add_node("source"), fleet.add_node("target")
source.commit_operations(
    build_create(source.create_board("North"), "t1", {"status": "open", "title": "Clear road"}),
    build_create(source.create_board("South"), "t2", {"status" if IS_CONTROL else "crew": "Crew 7", "title": "Mop up"}),
)
text = "".join(run_cli(source, "export", name, stdin="").stdout for name in ("North", "South"))
result = run_cli(target, "import", "-", stdin=text)
assert result.returncode in (0, 1), result
if not result.stderr:
    items = read_all_items(target)
    check_condition(items == read_all_items(source), f"the import gave {items}, without a warning")
