"""Expected: a write wins against a write that it follows, also if that is written off and reissued (G7, O10). An
earlier fix: the placeholder of a trimmed entry counts as a whole entry without stamps. A later edit of the moved task
takes its wall time, and loses to the reissue of the earlier edit from a fast clock.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, destination = archive.create_board("source"), archive.create_board("destination")
archive.commit_operations(build_create(source, "task", {"status": "open"}))
author = add_holder(fleet, "author", archive, source, destination)
mover = add_holder(fleet, "mover", archive, source, destination)
crew, mate = add_holder(fleet, "crew", archive, destination), fleet.add_node("mate")
backup = archive.create_backup()
author.send_request("PUT", "/v1/clock", {"offset_s": 3_600})
lost_id = author.commit_operations(build_set(source, "task", status="assigned"), build_create(destination, "note"))
author.sync_with(archive)
crew.sync_with(archive, relay=False)
assert "note" in crew.read_items(destination)
if not IS_CONTROL:
    archive.restore_backup(backup)
    crew.sync_with(archive, relay=False)
    for row in archive.get_status()["missing"]:
        fleet.request_write_off(row["first"], archive)
    mate.sync_with(archive)
    crew.sync_with(mate)
assert "note" in crew.read_items(destination)
mover.commit_operations(build_move(source, "task", destination))
crew.sync_with(mover)
crew.commit_operations(build_set(destination, "task", status="done"))
sync_through(archive, author, crew, mover)
statuses = {node.name: node.read_items(destination)["task"]["fields"]["status"] for node in (archive, author, crew)}
check_condition(set(statuses.values()) == {"done"}, f"the statuses are {statuses}, expected 'done'")
