"""Expected: an upgrade removes a written-off value that a move had carried, and keeps the later edits.
0.5.0: the task kept that value, without the draw of its transaction.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.operations import build_move, build_set
from support.upgrades import upgrade_nodes, use_release_0_5
from support.written_off_move import WrittenOffValue

use_release_0_5()
scenario = WrittenOffValue("AC")
(mover,), boards = scenario.readers, scenario.boards
mover.commit_operations(build_move(boards["A"], "task", boards["C"]))
assert scenario.write_off_and_locate_task() == ("C", {"title": "Dispatched", "crew": 2})
mover.commit_operations(build_set(boards["C"], "task", note="Sent"))
scenario.meet_all_pairs(1)
mover.commit_operations(build_set(boards["C"], "task", crew=3))
upgrade_nodes(*scenario.fleet.nodes)
actual = *scenario.write_off_and_locate_task(), read_count(scenario.archive, boards["A"])
title, count = ("Dispatched", 39) if IS_CONTROL else ("Line", 40)
expected = "C", {"title": title, "crew": 3, "note": "Sent"}, count
check_condition(actual == expected, f"got {actual}, expected {expected}")
