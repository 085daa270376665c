"""Expected: a tablet that has imported, closed and left a board imports a later export that also has an open board of
that name (C12, C17). Without the fix: it pairs the open board with the closed one that it has left, and refuses the
whole file at every attempt.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import sync_through
from support.operations import build_create

source = Fleet().add_node("source", is_archive=True)
open_board, closed_board = sorted(source.create_board("Division A") for _ in range(2))
source.commit_operations(build_create(open_board, "today"), build_create(closed_board, "yesterday"))
update_board(source, closed_board, closed=True)

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
result = run_cli(tablet, "import", "-", stdin=run_cli(source, "export", closed_board).stdout)
assert result.returncode == 0, result
if not IS_CONTROL:
    sync_through(archive, tablet)
result = run_cli(tablet, "import", "-", stdin=run_cli(source, "export").stdout)
sync_through(archive, tablet)
items = sorted(list(board["items"]) for board in archive.read_snapshot()["boards"].values())
check_condition(items == [["today"], ["yesterday"]], f"the boards have {items}; the import printed {result.stderr!r}")
