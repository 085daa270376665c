"""Expected: a written-off transaction counts as empty, although a later move has carried a value that it set.
Once: the task kept that value, without the draw of that transaction.
"""

from support.case import check_condition
from support.operations import build_move
from support.written_off_move import WrittenOffValue

scenario = WrittenOffValue("AC")
(mover,) = scenario.readers
mover.commit_operations(build_move(scenario.boards["A"], "task", scenario.boards["C"]))
board, fields = scenario.write_off_and_locate_task()
check_condition(board == "C" and scenario.is_atomic(scenario.archive), f"the task is on {board} with {fields}")
