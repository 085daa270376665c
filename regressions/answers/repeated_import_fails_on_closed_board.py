"""Expected: an import that is run again adds the rest and duplicates nothing (C17). Before the fix: an import on a
tablet closes a board that it has created, and the tablet leaves it at its next meeting with an archive. The next run
fails with "this device does not store board", and imports none of the remaining boards.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import sync_through
from support.operations import build_supply

source_fleet = Fleet()
source = source_fleet.add_node("archive", is_archive=True)
first, second = source.create_board("First"), source.create_board("Second")
source.commit_operations(build_supply(first), build_supply(second))
if not IS_CONTROL:
    update_board(source, first, closed=True)
lines = run_cli(source, "export").stdout.splitlines(keepends=True)
source_fleet.close()

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
# This leaves the state of an import that is interrupted after its first board.
assert run_cli(tablet, "import", "-", stdin="".join(lines[:2])).returncode == 0
sync_through(archive, tablet)
result = run_cli(tablet, "import", "-", stdin="".join(lines))
sync_through(archive, tablet)
item_counts = [len(board["items"]) for board in archive.read_snapshot()["boards"].values()]
fleet.close()
check_condition(item_counts == [1, 1], f"the boards have {item_counts} items, expected [1, 1]: {result.stderr!r}")
