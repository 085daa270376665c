"""Expected: an import never changes an existing item, also one that has not reached the importing device (C16).
0.4.0: its later creates overwrite the edits, move the task back, revive the deleted one and reset the count.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_add, build_create, build_delete, build_move, build_set

HEADER = "board,item,status,crew,count\n"
ITEMS = ("edited", "moved", "deleted", "unchanged")
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = north, south = archive.create_board("North"), archive.create_board("South")
author, importer = (add_holder(fleet, name, archive, *boards) for name in ("author", "importer"))


def import_rows(node, items, status, count):
    text = HEADER + "".join(f"North,{item},{status},a,\n" for item in items) + f"North,hose,,,{count}\n"
    result = run_cli(node, "import", "-", stdin=text)
    assert result.returncode == 0, result


import_rows(author, ITEMS, "open", 40)
author.commit_operations(
    build_set(north, "edited", status="done", crew=None),
    build_move(north, "moved", south),
    build_delete(north, "deleted"),
    build_add(north, "hose", -3),
    build_create(north, "manual", {"status": "assigned", "crew": "b"}),
)
expected = [author.read_items(board) for board in boards]
set_clocks(fleet, 60)
if IS_CONTROL:
    sync_through(archive, author, importer)
items = [item for item in (*ITEMS, "manual") if not (IS_CONTROL and item == "deleted")]
import_rows(importer, items, "planned", 50)
sync_through(archive, importer, author)
for node in (archive, author, importer, add_holder(fleet, "joiner", archive, *boards)):
    actual = [node.read_items(board) for board in boards]
    check_condition(actual == expected, f"the boards are {actual}, expected {expected}")
    conflicts = node.send_request("GET", "/v1/conflicts")["conflicts"]
    check_condition(not conflicts, f"the import has caused the conflicts {conflicts}")
