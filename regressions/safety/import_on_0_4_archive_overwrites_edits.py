"""Expected: an import through the API of an archive of 0.4.0 that misses transactions refuses, or changes no item
(C16). Without the fix: that node ignores `is_import`, and the command no longer refuses. It reverts the tablet's edit.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create
from support.upgrades import use_release_0_4

if not IS_CONTROL:
    use_release_0_4()
fleet = Fleet()
first, second = (fleet.add_node(name, is_archive=True) for name in ("first", "second"))
board, other = first.create_board("North"), first.create_board("Other")
second.sync_with(first)
witness = add_holder(fleet, "witness", first, other)
first.commit_operations(build_create(board, "t1", {"status": "done"}))
add_holder(fleet, "crew", first, board)
witness.sync_with(first, relay=False)
witness.sync_with(second, metered=True)
assert second.get_status()["missing_count"] > 0

set_clocks(fleet, 60)
result = run_cli(second, "import", "-", stdin="board,item,status\nNorth,t1,planned\n")
sync_through(first, second)
fields = first.read_items(board)["t1"]["fields"]
check_condition(fields == {"status": "done"}, f"t1 has {fields} after an import that printed {result.stderr!r}")
