"""Expected: a task of 0.3.0 that moves to a board which its namesake has left destroys no task (B1, G5, I5). An earlier
fix: if the namesake's move needed a repair, and the mover does not store its destination, the namesake disappears.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = {name: archive.create_board(name) for name in ("north", "south", "done")}
north, south, done = boards.values()
archive.commit_operations(*[build_create(boards[name], "task", {"title": name}) for name in ("north", "south")])
first, second = add_holder(fleet, "first", archive, north, done), add_holder(fleet, "second", archive, north, south)
upgrade_nodes(*fleet.nodes)
first.commit_operations(build_move(north, "task", done))
if not IS_CONTROL:
    archive.commit_operations(build_set(north, "task", note="Two dogs"))
sync_through(archive, first, second)
set_persistent_clocks(fleet, 60)
second.commit_operations(build_move(south, "task", north))
sync_through(archive, first, second)
titles = {
    name: [item["fields"]["title"] for item in archive.read_items(board).values()] for name, board in boards.items()
}
expected = {"north": ["south"], "south": [], "done": ["north"]}
check_condition(
    titles == expected, f"the titles are {titles}, expected {expected}; conflicts: {archive.list_conflicts()}"
)
