"""Expected: importing an export gives the same items (C12), also one that concurrent writes took above a limit (I25).
0.4.0: the import creates each item in one operation, so that item makes it refuse the whole export.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_set, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, photo = archive.create_board("North"), "x" * (100_000 if IS_CONTROL else 200_000)
archive.commit_operations(build_supply(board), build_create(board, "t1", {"map": photo}))
tablet = add_holder(fleet, "tablet", archive, board)
archive.commit_operations(build_set(board, "t1", before=photo))
tablet.commit_operations(build_set(board, "t1", after=photo))
sync_through(archive, tablet)
node = Fleet().add_node("destination")
result = run_cli(node, "import", "-", stdin=run_cli(archive, "export").stdout)
boards = [content["items"] for content in node.read_snapshot()["boards"].values()]
check_condition(boards == [archive.read_items(board)], f"the import exited with {result.returncode}: {result.stderr!r}")
