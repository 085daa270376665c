"""Expected: an edit beats the value that it overwrote, also if that value's transaction is written off and reissued
(B1, G7, O10, O11).
An earlier fix: the archive restores the reissued value with its stamp plus 1, which beats the edit with that stamp.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, destination = archive.create_board("source"), archive.create_board("destination")
archive.commit_operations(build_create(source, "task", {"status": "open"}))
mover = add_holder(fleet, "mover", archive, source, destination)
editor, crew = add_holder(fleet, "editor", archive, source), add_holder(fleet, "crew", archive, destination)
backup = archive.create_backup()
editor.commit_operations(build_set(source, "task", note="Two dogs"))
# The crew's edit gets the next stamp, since it is in the second of the move.
mover.send_request("PUT", "/v1/clock", {"offset_s": 60})
crew.send_request("PUT", "/v1/clock", {"offset_s": 120 if IS_CONTROL else 60})
time.sleep(1.01 - time.time() % 1)
lost_id = mover.commit_operations(
    build_move(source, "task", destination), build_set(destination, "task", status="assigned")
)
crew.sync_with(mover)
assert crew.read_items(destination)["task"]["fields"]["status"] == "assigned"
crew.commit_operations(build_set(destination, "task", status="done"))
mover.sync_with(archive)
for _ in range(2):
    editor.sync_with(archive, metered=True)
archive.restore_backup(backup)
editor.sync_with(archive, metered=True)
fleet.request_write_off(lost_id, archive)
sync_through(archive, editor, mover)
sync_through(archive, crew, mover, editor)
statuses = {node.name: node.read_items(destination)["task"]["fields"].get("status") for node in (archive, mover, crew)}
check_condition(set(statuses.values()) == {"done"}, f"the statuses are {statuses}, expected 'done'")
