"""Expected: an import never changes an item that was created before it, also if it has not arrived.
Once: a second create after the import made the import's other fields count.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board("North")
first, second = [add_holder(fleet, name, archive, board) for name in ("first", "second")]
first.commit_operations(build_create(board, "task", {"status": "done"}))
set_clocks(fleet, 60)
result = run_cli(archive, "import", "-", stdin="board,item,status,crew\nNorth,task,open,7\n")
assert result.returncode == 0, result
set_clocks(fleet, 120)
if not IS_CONTROL:
    second.commit_operations(build_create(board, "task", {"status": "done"}))
sync_through(archive, second, first)
for node in fleet.nodes:
    fields, conflicts = node.read_items(board)["task"]["fields"], node.list_conflicts()
    is_ignored = fields == {"status": "done"} and "ignored_import" in str(conflicts)
    check_condition(is_ignored, f"{node.name} shows {fields}, with the conflicts {conflicts}")
