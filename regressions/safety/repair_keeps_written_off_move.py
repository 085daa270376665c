"""Expected: a written-off transaction counts as empty, although a repair has followed its move.
Once: the task stayed on the destination, without the draw of that transaction.
"""

from support.api import read_count
from support.case import check_condition
from support.operations import build_set
from support.written_off_move import WrittenOffMove

scenario = WrittenOffMove("AB", "A", "A")
author, editor, repairer = scenario.tablets
scenario.move_task(author, "B")
scenario.meet_on_uplink(author, repairer)
scenario.restore_backups()
editor.commit_operations(build_set(scenario.boards["A"], "task", crew=2))
editor.sync_with(repairer, relay=False)
# A tablet repairs a stranded edit before it leaves the board.
repairer.change_replica_set(leave=[scenario.boards["A"]])
board, fields = scenario.write_off_and_locate_task()
count = read_count(scenario.archive, scenario.boards["A"])
is_atomic = (board, count) in [("A", 40), ("B", 39)]
check_condition(is_atomic and fields == {"title": "Line", "crew": 2}, f"got {board}, {fields} and the count {count}")
