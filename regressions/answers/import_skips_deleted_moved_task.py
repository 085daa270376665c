"""Expected: an import creates anew a task that was deleted, and skips one that has only moved (C12, C16).
0.4.0: a task that moved before its delete is skipped as "moved to another board", although no board has it.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_create, build_delete, build_move

archive = Fleet().add_node("archive", is_archive=True)
first, second, third = boards = [archive.create_board(name) for name in ("Dispatch", "Engine 12", "Done")]
for task in ("deleted", "moved", "moved-deleted"):
    archive.commit_operations(build_create(second if IS_CONTROL else first, task, {"title": "Cut line"}))
    if not IS_CONTROL:
        archive.commit_operations(build_move(first, task, second))
export = run_cli(archive, "export").stdout
archive.commit_operations(build_delete(second, "deleted"), build_move(second, "moved", third))
if not IS_CONTROL:
    archive.commit_operations(build_move(second, "moved-deleted", third))
archive.commit_operations(build_delete(second if IS_CONTROL else third, "moved-deleted"))
for _ in range(2):
    result = run_cli(archive, "import", "-", stdin=export)
    assert result.returncode == 0, result
ids = [sorted(archive.read_items(board)) for board in boards]
check_condition(ids == [[], ["deleted", "moved-deleted"], ["moved"]], f"the boards have {ids} after {result.stderr!r}")
