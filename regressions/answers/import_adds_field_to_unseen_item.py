"""Expected: an import never changes an existing item, also one that has not reached the importing device (C16).
Once: the item gains each field of the row that it has never had.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board("North")
importer = add_holder(fleet, "importer", archive, board)
archive.commit_operations(build_create(board, "task", {"status": "done"}))
if IS_CONTROL:
    sync_through(archive, importer)
result = run_cli(importer, "import", "-", stdin="board,item,status,crew\nNorth,task,open,C-7\n")
assert result.returncode == 0, result
sync_through(archive, importer)
fields = archive.read_items(board)["task"]["fields"]
check_condition(fields == {"status": "done"}, f"the task has the fields {fields}, expected only the status 'done'")
