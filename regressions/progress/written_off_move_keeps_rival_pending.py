"""Expected: after a write-off of the later of two concurrent moves, the task is an item on one board.
Once: a minimum version that the lost move had caused kept it pending on every holder.
"""

from support.case import check_condition
from support.written_off_move import WrittenOffMove

scenario = WrittenOffMove("ABC", "ACD", "ABD")
author, rival, reader = scenario.tablets
scenario.move_task(rival, "D")
scenario.move_task(author, "C")
scenario.meet_on_uplink(author, reader)
scenario.restore_backups()
board, fields = scenario.write_off_and_locate_task()
check_condition(board in "CD" and fields == {"title": "Line"}, f"the task is on {board} with {fields}")
