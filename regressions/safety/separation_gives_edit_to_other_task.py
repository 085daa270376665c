"""Expected: when two tasks of 0.3.0 with one id are moved to one board, each keeps the edit that was concurrent with
its move (B1, I9, I15). An earlier fix: the archive separates them, but all edits go to the task that keeps the id.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
sources = {name: archive.create_board(name) for name in ("north", "south")}
destination = archive.create_board("destination")
for name, board in sources.items():
    archive.commit_operations(build_create(board, "task", {"title": name, "status": "open"}))
movers = {name: add_holder(fleet, name, archive, board, destination) for name, board in sources.items()}
upgrade_nodes(*fleet.nodes)
for index, name in enumerate(("south", "north")):
    set_persistent_clocks(fleet, 60 * (index + 1))
    movers[name].commit_operations(build_move(sources[name], "task", destination))
    archive.commit_operations(build_set(sources[name], "task", status=f"{name} is clear"))
sync_through(archive, *movers.values())
expected = [(name, f"{name} is clear") for name in sources]
for node in fleet.nodes:
    shown = sorted(
        (item["fields"]["title"], item["fields"]["status"]) for item in node.read_items(destination).values()
    )
    check_condition(shown == expected, f"{node.name} shows {shown}, expected {expected}")
