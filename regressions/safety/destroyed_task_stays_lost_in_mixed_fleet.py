"""Expected: once its archive is upgraded, a task that an expiry of 0.4.0 has destroyed is back, also if a tablet was
upgraded to 0.5.0 before the archive (B1, G5, I8).
An earlier fix: it stays deleted on every device.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, destination = archive.create_board("source"), archive.create_board("destination")
archive.commit_operations(build_create(source, "task", {"title": "Evacuate"}))
deleter, mover = (add_holder(fleet, name, archive, source, destination) for name in ("deleter", "mover"))
courier = add_holder(fleet, "courier", archive, source)
if not IS_CONTROL:
    upgrade_nodes(mover, use_release=use_release_0_5)
deleter.commit_operations(build_delete(source, "task"))
sync_through(archive, deleter)
set_persistent_clocks(fleet, 600)
mover.commit_operations(build_move(source, "task", destination))
deleter.sync_with(mover)
set_persistent_clocks(fleet, 8 * DAY_S)
archive.send_request("POST", "/v1/compact")
courier.sync_with(archive)
courier.sync_with(mover)
# The archive overrules the move, and then expires the values that it has carried.
deleter.sync_with(archive)
archive.send_request("POST", "/v1/compact")
sync_through(archive, mover)
upgrade_nodes(*fleet.nodes)
archive.send_request("POST", "/v1/compact")
sync_through(archive, deleter, mover)
expected = {"task": {"title": "Evacuate"}}
for node in (archive, deleter, mover):
    shown = {task: item["fields"] for task, item in node.read_items(destination).items()}
    check_condition(shown == expected, f"{node.name} shows {shown}, expected {expected}")
