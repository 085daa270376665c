"""Expected: a mate that has rebased shows the move of a tablet that has not heard of a write-off. Once an archive has
that move, the mate shows no written-off value.
Limit: until then, the mate shows the value that the move has carried (docs/reference/guarantees.md).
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
check_condition("task" in mate.read_items(scenario.boards["C"]), "the mate does not show the move")
complete_meeting(mate, scenario.archive, relay=False, metered=True)
check_condition(scenario.is_atomic(mate, "B"), f"the mate shows {mate.read_snapshot()['boards']}")
