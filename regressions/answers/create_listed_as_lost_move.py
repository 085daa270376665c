"""Expected: only a move that lost is a superseded_move conflict (I8, I26).
0.4.0: a concurrent create between two moves is listed as one.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = first, second, third = [archive.create_board(name) for name in "XYZ"]
tablet = add_holder(fleet, "tablet", archive, *boards)
steps = [
    (archive, build_create(first, "task")),
    (archive, build_move(first, "task", second)),
    (archive, build_move(second, "task", third)),
]
steps.insert(1 if IS_CONTROL else 2, (tablet, build_create(first, "task")))
for index, (node, operation) in enumerate(steps):
    for device in (archive, tablet):
        device.send_request("PUT", "/v1/clock", {"offset_s": 60 * index})
    node.commit_operations(operation)
sync_through(archive, tablet)
conflicts = archive.list_conflicts()
check_condition(not conflicts, f"no move went to {first}, and the conflicts are {conflicts}")
