"""Expected: a request that a restored tablet repeats takes effect once (B1, G7, A5).
Without the fix: the search for write-backs skips the first commit, whose board the tablet has left. It writes back
the value from before the request, on every device.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
camp, fire = tablet.create_board("camp"), tablet.create_board("fire")
tablet.commit_operations(build_create(camp, "task", {"status": "open"}))
tablet.commit_operations(build_move(camp, "task", fire))
complete_meeting(tablet, archive)
backup = tablet.create_backup()
edit = build_set(fire, "task", status="done")
tablet.commit_operations(edit, request_id="finish")
complete_meeting(tablet, archive)
set_persistent_clocks(fleet, 600)
tablet.restore_backup(backup)
tablet.commit_operations(edit, request_id="finish")
tablet.commit_operations(build_move(fire, "task", camp))
if not IS_CONTROL:
    tablet.change_replica_set(leave=[fire])
sync_through(archive, tablet)
statuses = {node.name: node.read_items(camp)["task"]["fields"]["status"] for node in fleet.nodes}
check_condition(set(statuses.values()) == {"done"}, f"expected the status 'done', got {statuses}")
