"""Expected: history lists no repair, also none that an archive wrote before its upgrade (O17, O18).
0.4.0: the fields that it removed after a write-off are listed as a `set` by the archive.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_release_0_4

if not IS_CONTROL:
    use_release_0_4()
fleet = Fleet()
archive, editor = fleet.add_node("archive", is_archive=True), fleet.add_node("editor")
source = editor.create_board()
editor.commit_operations(build_create(source, "task", {"title": "Evacuate"}))
editor.sync_with(archive)
mover = add_holder(fleet, "mover", archive, source)
backup = archive.create_backup()
editor.commit_operations(build_set(source, "task", note="Two dogs"))
lost_id = mover.commit_operations(build_move(source, "task", mover.create_board()))
mover.sync_with(archive)
for _ in range(2):
    editor.sync_with(archive, metered=True)
archive.restore_backup(backup)
editor.sync_with(archive, metered=True)
fleet.request_write_off(lost_id, archive)
editor.sync_with(archive, metered=True)
upgrade_nodes(archive)
changes = archive.send_request("GET", "/v1/devices/archive/changes")["changes"]
check_condition(not changes, f"no client wrote on the archive, but it has {[change['ops'] for change in changes]}")
