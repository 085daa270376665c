"""Expected: a task that a crew mate deletes after a restored tablet's retry stays deleted (B1, G8, A5). An earlier fix:
the write-back of a repeated `delete` creates the task again with a new birth, which the later delete does not reach.
Every device shows the task again.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_delete
from support.restored_tablet import discard_request_ids

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = source, destination = [archive.create_board(name) for name in ("source", "destination")]
archive.commit_operations(build_create(source, "task", {"title": "old"}))
tablet, mate = (add_holder(fleet, name, archive, *boards) for name in ("tablet", "mate"))
backup = tablet.create_backup()
tablet.commit_operations(build_delete(source, "task"), request_id="remove")
complete_meeting(tablet, archive)
# An uplink carries archived transactions trimmed. In the control the link is local, and carries them whole.
complete_meeting(mate, archive, metered=not IS_CONTROL)
mate.commit_operations(build_create(source, "task", {"title": "new"}))
set_persistent_clocks(fleet, 600)
discard_request_ids(mate)
tablet.restore_backup(backup)
sync_through(mate, tablet)
assert tablet.read_items(source)["task"]["fields"] == {"title": "new"}
tablet.commit_operations(build_delete(source, "task"), request_id="remove")
set_persistent_clocks(fleet, 1200)
mate.commit_operations(build_delete(source, "task"))
sync_through(archive, tablet, mate)
for node in fleet.nodes:
    shown = [{key: item["fields"] for key, item in node.read_items(board).items()} for board in boards]
    expected = [{}, {}]
    check_condition(shown == expected, f"{node.name} shows {shown} on source and destination, expected {expected}")
