"""Expected: a tablet never shows a written-off value without the rest of its transaction.
Open: a move from a tablet that has not heard of the write-off brings the value, until an archive has that move.
"""

from support.case import check_condition
from support.meetings import complete_meeting
from support.operations import build_move
from support.written_off_move import WrittenOffValue

scenario = WrittenOffValue("AC", "BC")
mover, mate = scenario.readers
scenario.write_off_value()
complete_meeting(mate, scenario.archive, relay=False, metered=True)
mover.commit_operations(build_move(scenario.boards["A"], "task", scenario.boards["C"]))
mover.sync_with(mate)
check_condition(scenario.is_atomic(mate, "B"), f"the mate shows {mate.read_snapshot()['boards']}")
