"""Expected: devices that store the same boards and have the same transactions list the same conflicts (B5, I8, I26,
O12). An earlier fix: a task is moved and then deleted by one tablet, and concurrently deleted by another. Under 0.4.0
all devices list the lost move. After the upgrade only the archive does, also after further meetings.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_delete, build_move
from support.upgrades import upgrade_nodes, use_release_0_4

use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
north, south = archive.create_board("North"), archive.create_board("South")
archive.commit_operations(build_create(south, "task"))
mover, deleter = add_holder(fleet, "mover", archive, north, south), add_holder(fleet, "deleter", archive, south)
mover.commit_operations(build_move(south, "task", north))
set_clocks(fleet, 10)
if not IS_CONTROL:
    mover.commit_operations(build_delete(north, "task"))
set_clocks(fleet, 20)
deleter.commit_operations(build_delete(south, "task"))
complete_meeting(deleter, archive)
sync_through(archive, mover, deleter)
assert [len(node.list_conflicts()) for node in fleet.nodes] == [1, 1, 1]

upgrade_nodes(*fleet.nodes)
sync_through(archive, mover, deleter)
conflict_counts = {node.name: len(node.list_conflicts()) for node in fleet.nodes}
fleet.close()
check_condition(len(set(conflict_counts.values())) == 1, f"the conflict counts are {conflict_counts}")
