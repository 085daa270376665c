"""Expected: an import never changes an existing item: it keeps its counts, also if it has not arrived (C16).
0.4.0 and 0.5.0: a counter that `add` began has no initial stamp, so the import's value is added to it.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board("Cache")
crew = add_holder(fleet, "crew", archive, board)
crew.commit_operations(build_supply(board))
crew.commit_operations({"op": "add", "board": board, "item": "hose", "counter": "damaged", "delta": 5})
expected = crew.read_items(board)
exported = run_cli(crew, "export").stdout

set_clocks(fleet, 3600)
if IS_CONTROL:
    sync_through(archive, crew)
result = run_cli(archive, "import", "-", stdin=exported)
assert result.returncode == 0, result
sync_through(archive, crew)
actual = crew.read_items(board)
check_condition(actual == expected, f"the board is {actual}, expected {expected}")
