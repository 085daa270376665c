"""Expected: an import never changes the counts of an existing item, also if an earlier release has written them.
Once: an `add` of 0.5.0 did not record that it began its counter, so the import's value was added to it.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_supply
from support.upgrades import upgrade_nodes, use_release_0_5

use_release_0_5()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board("Cache")
crew = add_holder(fleet, "crew", archive, board)
crew.commit_operations(build_supply(board))
crew.commit_operations({"op": "add", "board": board, "item": "hose", "counter": "damaged", "delta": 5})
expected = crew.read_items(board)
exported = run_cli(crew, "export").stdout
upgrade_nodes(*fleet.nodes)

set_clocks(fleet, 3600)
if IS_CONTROL:
    sync_through(archive, crew)
result = run_cli(archive, "import", "-", stdin=exported)
assert result.returncode == 0, result
sync_through(archive, crew)
for node in fleet.nodes:
    actual = node.read_items(board)
    check_condition(actual == expected, f"{node.name} shows {actual}, expected {expected}")
