"""Expected: a retry does not overwrite an item that has taken the id since its first commit (A5).
0.5.0: it stays if the tablet shows the new item, but not the first commit.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.meetings import complete_meeting
from support.operations import build_create, build_delete, build_set
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
tablet, mate, board = scenario.tablet, scenario.mate, scenario.boards[0]
backup = tablet.create_backup()
tablet.commit_operations(build_set(board, "task", status="started"), request_id="start")
complete_meeting(tablet, scenario.archive)
if IS_CONTROL:
    complete_meeting(mate, scenario.archive, metered=True)
mate.commit_operations(build_delete(board, "task"), build_create(board, "task", {"status": "new"}))
set_persistent_clocks(scenario.fleet, 600)
tablet.restore_backup(backup)
complete_meeting(tablet, mate)
tablet.commit_operations(build_set(board, "task", status="started"), request_id="start")
status = scenario.read_outcome()[0]["task"]["status"]
check_condition(status == "new", f"the devices show the status {status!r}, expected 'new'")
