"""Expected: an import never changes an existing item, and of two items with one id the first to arrive keeps it (C16,
I16). Without the fix: the import's create has a stamp in 1970, so it takes the id. The crew's task is renamed to
`t1~...`, and the crew's next edit of `t1` goes to the imported copy.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
north, south = archive.create_board("North"), archive.create_board("South")
crew = add_holder(fleet, "crew", archive, north, south)
crew.commit_operations(build_create(south, "t1", {"status": "in progress", "note": "bridge is out"}))
crew.commit_operations(build_move(south, "t1", north))
expected = crew.read_items(north)["t1"]

set_clocks(fleet, 3600)
if IS_CONTROL:
    sync_through(archive, crew)
result = run_cli(archive, "import", "-", stdin="board,item,status\nNorth,t1,planned\n")
assert result.returncode == 0, result
sync_through(archive, crew)
actual = crew.read_items(north)["t1"]
crew.commit_operations(build_set(north, "t1", status="done"))
check_condition(actual == expected, f"t1 is {actual}, expected {expected}; after an edit: {crew.read_items(north)}")
