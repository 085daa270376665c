"""Expected: the draw of a repeated request counts once, also if it names a supply with a new birth (A5).
Once: additions to different births do not count as copies of one request.
"""

from support.case import check_condition
from support.operations import build_add, build_delete, build_supply
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
fleet, archive, tablet, mate = scenario.fleet, scenario.archive, scenario.tablet, scenario.mate
first, second, third = scenario.boards
archive.commit_operations(build_supply(first), build_supply(second, count=0))
scenario.read_outcome()
transfer = [build_add(first, "hose", -5), build_add(second, "hose", 5)]
scenario.repeat_transaction(transfer, [build_delete(second, "hose"), build_supply(second, count=5)], True)
scenario.read_outcome()
counts = [archive.read_items(board)["hose"]["counters"]["count"] for board in (first, second)]
check_condition(counts == [35, 5], f"the counts are {counts}, expected [35, 5]")
