"""Expected: a retry does not overwrite an edit that followed its first commit (A5, G7).
0.5.0: if the tablet's clock was slow at the first commit, the retry stays over the tablet's own later edit.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.meetings import complete_meeting
from support.operations import build_set
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
tablet, board = scenario.tablet, scenario.boards[0]
backup = tablet.create_backup()
tablet.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else -3600})
tablet.commit_operations(build_set(board, "task", status="started"), request_id="start")
tablet.commit_operations(build_set(board, "task", status="done"), request_id="finish")
complete_meeting(tablet, scenario.archive)
set_persistent_clocks(scenario.fleet, 600)
tablet.restore_backup(backup)
tablet.commit_operations(build_set(board, "task", status="started"), request_id="start")
status = scenario.read_outcome()[0]["task"]["status"]
check_condition(status == "done", f"the devices show the status {status!r}, expected 'done'")
