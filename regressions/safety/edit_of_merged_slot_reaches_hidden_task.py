"""Expected: an upgraded tablet's edit or delete of two tasks that 0.3.0 has merged is on the one whose values it shows.
Without the fix: it names the later arrival, so translation gives it to that task.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards, sync_through
from support.operations import build_create, build_delete, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

ITEMS = ("edited", "deleted")

use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
sources, target = {title: archive.create_board() for title in ("hidden", "shown")}, archive.create_board()
for title, board in sources.items():
    archive.commit_operations(*(build_create(board, item, {"title": title}) for item in ITEMS))
movers = {title: add_holder(fleet, title, archive, board, target) for title, board in sources.items()}
for index, title in enumerate(sorted(sources, reverse=not IS_CONTROL), 1):
    set_clocks(fleet, 60 * index)
    movers[title].commit_operations(*(build_move(sources[title], item, target) for item in ITEMS))
for mover in movers.values():
    complete_meeting(mover, archive)
tablet = fleet.add_node("tablet", "--relay-budget", "0")
tablet.change_replica_set(join=[target])
sync_own_boards(tablet, archive)
upgrade_nodes(archive, tablet)
assert [item["fields"] for item in tablet.read_items(target).values()] == [{"title": "shown"}] * 2
tablet.commit_operations(build_set(target, "edited", status="done"), build_delete(target, "deleted"))
sync_through(archive, tablet)
items = archive.read_items(target).items()
tasks = sorted((key.split("~")[0], item["fields"]["title"], "status" in item["fields"]) for key, item in items)
expected = [("deleted", "hidden", False), ("edited", "hidden", False), ("edited", "shown", True)]
check_condition(tasks == expected, f"the archive shows {tasks}, expected {expected}")
