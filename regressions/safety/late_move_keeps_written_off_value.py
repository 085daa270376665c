"""Expected: a tablet that moves a task before it hears of a write-off shows none of that transaction after one meeting.
Once: the task kept the written-off value for good, without the draw of its transaction.
"""

from support.case import check_condition
from support.meetings import complete_meeting
from support.operations import build_move
from support.written_off_move import WrittenOffValue

scenario = WrittenOffValue("AC")
(mover,) = scenario.readers
scenario.write_off_value()
mover.commit_operations(build_move(scenario.boards["A"], "task", scenario.boards["C"]))
complete_meeting(mover, scenario.archive, relay=False, metered=True)
for node in (mover, scenario.archive):
    check_condition(scenario.is_atomic(node), f"{node.name} shows {node.read_snapshot()['boards']}")
