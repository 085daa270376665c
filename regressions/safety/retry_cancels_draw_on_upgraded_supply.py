"""Expected: a retried draw counts once on a supply that 0.3.0 has replaced twice (A5)."""

import time

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.meetings import complete_meeting
from support.operations import build_add, build_delete, build_supply
from support.restored_tablet import RestoredTablet
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
scenario = RestoredTablet()
fleet, archive, tablet, mate = scenario.fleet, scenario.archive, scenario.tablet, scenario.mate
first, second, third = scenario.boards
items = [f"hose-{index}" for index in range(8)]


def replace_supplies(items):
    for item in items:
        archive.commit_operations(build_delete(first, item))
        archive.commit_operations(build_supply(first, item))


archive.commit_operations(*(build_supply(first, item) for item in items))
if not IS_CONTROL:
    replace_supplies(items)
scenario.read_outcome()
time.sleep(1.1)
replace_supplies(reversed(items))
upgrade_nodes(*fleet.nodes)
backup = tablet.create_backup()
complete_meeting(tablet, archive)
for is_retry in (False, True):
    if is_retry:
        set_persistent_clocks(fleet, 600)
        tablet.restore_backup(backup)
    for item in items:
        tablet.commit_operations(build_add(first, item, -5), request_id=item)
    scenario.read_outcome()
counts = [archive.read_items(first)[item]["counters"]["count"] for item in items]
check_condition(counts == [35] * 8, f"the counts are {counts}, expected 35 each")
