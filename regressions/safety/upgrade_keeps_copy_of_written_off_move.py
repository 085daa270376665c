"""Expected: an upgrade removes a written-off move that a repair had copied, and keeps the later edits.
0.5.0: the task stayed on the destination, without the draw of that transaction.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.operations import build_set
from support.upgrades import upgrade_nodes, use_release_0_5
from support.written_off_move import WrittenOffMove

use_release_0_5()
scenario = WrittenOffMove("AB", "A", "A", "B")
(author, editor, repairer, crew), boards = scenario.tablets, scenario.boards
scenario.move_task(author, "B")
scenario.meet_on_uplink(author, repairer)
scenario.restore_backups()
editor.commit_operations(build_set(boards["A"], "task", crew=2))
editor.sync_with(repairer, relay=False)
# A tablet repairs a stranded edit before it leaves the board.
repairer.change_replica_set(leave=[boards["A"]])
assert scenario.write_off_and_locate_task() == ("B", {"title": "Line", "crew": 2})
crew.commit_operations(build_set(boards["B"], "task", note="Sent"))
scenario.meet_all_pairs(1)
crew.commit_operations(build_set(boards["B"], "task", crew=3))
upgrade_nodes(*scenario.fleet.nodes)
actual = *scenario.write_off_and_locate_task(), read_count(scenario.archive, boards["A"])
board, count = ("B", 39) if IS_CONTROL else ("A", 40)
expected = board, {"title": "Line", "crew": 3, "note": "Sent"}, count
check_condition(actual == expected, f"got {actual}, expected {expected}")
