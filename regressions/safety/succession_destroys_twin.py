"""Expected: sequential moves and an upgrade destroy no task of 0.3.0, also if several have one id (B1, G5, I5).
An earlier fix: a tablet takes the arrival of a second task for a concurrent move of the first. It merges the two, so
the first disappears from its board on every device.
"""

import os

import support.fleet
from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = {name: archive.create_board(name) for name in ("north", "south", "active", "done")}
north, south, active, done = boards.values()
archive.commit_operations(build_create(done, "briefing", {"title": "Yesterday"}))
archive.commit_operations(build_delete(done, "briefing"))
archive.commit_operations(*[build_create(board, "briefing", {"title": "Briefing"}) for board in (north, south)])
tablet = add_holder(fleet, "tablet", archive, *(boards.values() if IS_CONTROL else (active, done)))
support.fleet.BINARY = os.environ["REGRESSION_0_4_BINARY"]
for node in fleet.nodes:
    node.kill()
    node.start()
operations = [
    build_set(north, "briefing", crew="north"),
    build_set(south, "briefing", crew="south"),
    build_move(north, "briefing", active),
    build_move(active, "briefing", done),
    build_move(south, "briefing", active),
]
for index, operation in enumerate(operations):
    set_persistent_clocks(fleet, 60 * (index + 1))
    archive.commit_operations(operation)
    sync_through(archive, tablet)


def read_crews(node):
    return {
        name: [item["fields"]["crew"] for item in node.read_items(boards[name]).values()] for name in ("active", "done")
    }


expected = {"active": ["south"], "done": ["north"]}
assert all(read_crews(node) == expected for node in fleet.nodes), [read_crews(node) for node in fleet.nodes]
upgrade_nodes(*fleet.nodes)
tablet.attempt_commit(build_set(active, "briefing", status="started"))
sync_through(archive, tablet)
for node in fleet.nodes:
    check_condition(read_crews(node) == expected, f"{node.name} shows {read_crews(node)}, expected {expected}")
