"""Expected: a repeated `request_id` writes nothing (A5).
0.5.0: a retry before any meeting stays if it has overwritten an edit from after the restore. A first commit after that
edit, and a retry from a slow clock, leave the same entries.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.meetings import complete_meeting
from support.operations import build_set
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
tablet, board = scenario.tablet, scenario.boards[0]
backup = tablet.create_backup()
tablet.commit_operations(build_set(board, "task", status="started"), request_id="start")
complete_meeting(tablet, scenario.archive)
set_persistent_clocks(scenario.fleet, 600)
if not IS_CONTROL:
    tablet.restore_backup(backup)
tablet.commit_operations(build_set(board, "task", status="done"))
tablet.commit_operations(build_set(board, "task", status="started"), request_id="start")
status = scenario.read_outcome()[0]["task"]["status"]
check_condition(status == "done", f"the devices show the status {status!r}, expected 'done'")
