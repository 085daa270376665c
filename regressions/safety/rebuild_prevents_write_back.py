"""Expected: a retry is written back, also if the tablet rebuilds its store before it meets an archive (A5, S11).
Once: the rebuild loses the record of what the retry has overwritten, so the crew mate's later edit stays lost.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.damage import damage_state_row
from support.meetings import complete_meeting, sync_through
from support.operations import build_set
from support.restored_tablet import RestoredTablet, discard_request_ids

scenario = RestoredTablet()
tablet, mate, board = scenario.tablet, scenario.mate, scenario.boards[0]
backup = tablet.create_backup()
tablet.commit_operations(build_set(board, "task", status="started"), request_id="start")
complete_meeting(tablet, scenario.archive)
# An uplink carries archived transactions trimmed.
complete_meeting(mate, scenario.archive, metered=True)
mate.commit_operations(build_set(board, "task", status="done"))
set_persistent_clocks(scenario.fleet, 600)
discard_request_ids(mate)
tablet.restore_backup(backup)
sync_through(mate, tablet)
tablet.commit_operations(build_set(board, "task", status="started"), request_id="start")
tablet.kill(signal.SIGTERM)
if not IS_CONTROL:
    damage_state_row(tablet)
tablet.start()
status = scenario.read_outcome()[0]["task"]["status"]
check_condition(status == "done", f"the devices show the status {status!r}, expected 'done'")
