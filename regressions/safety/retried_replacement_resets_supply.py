"""Expected: a repeated request that replaces a supply keeps the later draws (A5, I7).
0.5.0: a retry that has created an item stays, with its delete.
"""

from support.case import check_condition
from support.meetings import sync_through
from support.operations import build_add, build_delete, build_supply
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
fleet, archive, tablet, mate = scenario.fleet, scenario.archive, scenario.tablet, scenario.mate
first, second, third = scenario.boards
archive.commit_operations(build_supply(first, count=3))
sync_through(archive, tablet, mate)
scenario.repeat_transaction([build_delete(first, "hose"), build_supply(first)], [build_add(first, "hose", -15)], True)
scenario.read_outcome()
counts = [item["counters"]["count"] for name, item in archive.read_items(first).items() if name != "task"]
check_condition(25 in counts, f"the counts are {counts}, expected 25; conflicts: {archive.list_conflicts()}")
