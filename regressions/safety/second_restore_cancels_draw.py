"""Expected: a retry from a slow clock does not cancel the first commit's draw on the live supply (A5, G7).
0.5.0: a first commit that followed an earlier restore counts as the retry.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.meetings import complete_meeting, sync_through
from support.operations import build_delete, build_draw, build_set, build_supply
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
fleet, archive, tablet, mate = scenario.fleet, scenario.archive, scenario.tablet, scenario.mate
first, second, third = scenario.boards
archive.commit_operations(build_supply(first, count=10))
scenario.read_outcome()
backup = tablet.create_backup()
tablet.commit_operations(build_set(first, "task", status="started"), request_id="start")
archive.commit_operations(build_delete(first, "hose"), build_supply(first, count=40))
complete_meeting(tablet, archive)
complete_meeting(mate, archive, metered=True)
set_persistent_clocks(fleet, 600)
tablet.restore_backup(backup)
sync_through(mate, tablet)
tablet.commit_operations(build_draw(first, 5), request_id="draw")
complete_meeting(tablet, archive)
set_persistent_clocks(fleet, 1200)
tablet.restore_backup(backup)
tablet.send_request("PUT", "/v1/clock", {"offset_s": 1200 if IS_CONTROL else 0})
tablet.commit_operations(build_draw(first, 5), request_id="draw")
scenario.read_outcome()
count = archive.read_items(first)["hose"]["counters"]["count"]
check_condition(count == 35, f"the count is {count}, expected 35")
