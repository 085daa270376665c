"""Expected: once its archive is upgraded, a task that an expiry of 0.4.0 has destroyed is back with all its fields,
also on tablets. A task that a user has deleted stays deleted.
0.4.0: both are gone.
"""

from support.case import check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move, build_set
from support.upgrades import upgrade_nodes, use_release_0_4

use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, destination = archive.create_board("source"), archive.create_board("destination")
TASKS = ("destroyed", "deleted")
archive.commit_operations(*[build_create(source, task, {"title": "Evacuate", "crew": 7}) for task in TASKS])
deleter, mover = (add_holder(fleet, name, archive, source, destination) for name in ("deleter", "mover"))
for task in TASKS:
    deleter.commit_operations(build_set(source, task, note="Two dogs", crew=None))
    deleter.commit_operations(build_delete(source, task))
sync_through(archive, deleter)
set_persistent_clocks(fleet, 600)
for task in TASKS:
    mover.commit_operations(build_move(source, task, destination), build_set(destination, task, status="urgent"))
mover.commit_operations(build_delete(destination, "deleted"))


def pass_days(*day_counts):
    for day_count in day_counts:
        set_persistent_clocks(fleet, day_count * DAY_S)
        archive.send_request("POST", "/v1/compact")
        sync_through(archive, deleter, mover)


# The second expiry removes the values that the move has carried.
pass_days(8, 16)
assert not any(node.read_items(destination) for node in fleet.nodes)
upgrade_nodes(*fleet.nodes)
pass_days(17, 30)
expected = {"destroyed": {"title": "Evacuate", "note": "Two dogs", "status": "urgent"}}
for node in fleet.nodes:
    shown = {task: item["fields"] for task, item in node.read_items(destination).items()}
    check_condition(shown == expected, f"{node.name} shows {shown}, expected {expected}")
