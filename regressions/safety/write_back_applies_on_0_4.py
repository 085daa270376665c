"""Expected: after their upgrade, an archive and a crew mate of 0.4.0 undo the move and the deletes that a tablet of
0.5.0 has retried, and keep the edits that follow the retry (A5, B5).
0.4.0: the retry stays.
"""

from support.api import read_count
from support.case import check_condition
from support.clocks import set_persistent_clocks
from support.operations import build_create, build_delete, build_draw, build_move, build_set, build_supply
from support.restored_tablet import RestoredTablet
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_4()
scenario = RestoredTablet()
first, second, third = scenario.boards
scenario.archive.commit_operations(build_supply(second), build_create(third, "other"))
scenario.read_outcome()
upgrade_nodes(scenario.tablet, use_release=use_release_0_5)
request = [
    build_set(first, "task", status="started"),
    build_move(first, "task", second),
    build_delete(second, "hose"),
    build_delete(third, "other"),
]
edit = [
    build_set(second, "task", status="open"),
    build_move(second, "task", first),
    build_supply(second),
    build_create(third, "other", {"title": "new"}),
]
scenario.repeat_transaction(request, edit, is_after_meeting=True)
set_persistent_clocks(scenario.fleet, 1200)
scenario.mate.commit_operations(build_draw(second, 3), build_set(first, "task", note="steep"))
upgrade_nodes(*scenario.fleet.nodes)
outcome = scenario.read_outcome()
expected = [{"task": {"status": "open", "note": "steep"}}, {"hose": {}}, {"other": {"title": "new"}}]
check_condition(outcome == expected, f"the boards have {outcome}, expected {expected}")
count = read_count(scenario.archive, second)
check_condition(count == 37, f"the count is {count}, expected 37")
