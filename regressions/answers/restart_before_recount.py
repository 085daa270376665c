"""Expected: a retried draw counts once, also if the tablet restarted and then replaced the supply (A5).
0.5.0: each own create under another writer counts as a retried one.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.meetings import complete_meeting, sync_through
from support.operations import build_delete, build_draw, build_supply
from support.restored_tablet import RestoredTablet, discard_request_ids

scenario = RestoredTablet()
fleet, archive, tablet, mate = scenario.fleet, scenario.archive, scenario.tablet, scenario.mate
first, second, third = scenario.boards
archive.commit_operations(build_supply(first))
scenario.read_outcome()
backup = tablet.create_backup()
tablet.commit_operations(build_draw(first, 5), request_id="draw")
if not IS_CONTROL:
    tablet.kill()
    tablet.start()
tablet.commit_operations(build_delete(first, "hose"), build_supply(first, count=35))
complete_meeting(tablet, archive)
complete_meeting(mate, archive, metered=True)
set_persistent_clocks(fleet, 600)
discard_request_ids(mate)
tablet.restore_backup(backup)
sync_through(mate, tablet)
tablet.commit_operations(build_draw(first, 5), request_id="draw")
scenario.read_outcome()
count = archive.read_items(first)["hose"]["counters"]["count"]
check_condition(count == 35, f"the count is {count}, expected 35")
