"""Expected: an import uses the active board with the row's name, also if a board that is not stored has it too (C15).
0.4.0: it refuses the name as ambiguous.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
archive.create_board("South" if IS_CONTROL else "North")
board = archive.create_board("North")
tablet = add_holder(fleet, "tablet", archive, board)
tablet.sync_with(archive, names=True)
result = run_cli(tablet, "import", "-", stdin="board,item,status\nNorth,task,open\n")
check_condition("task" in tablet.read_items(board), f"the import printed {result.stderr!r}")
