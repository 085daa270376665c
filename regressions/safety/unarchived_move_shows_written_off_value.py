"""Expected: a tablet never shows a written-off value without the rest of its transaction.
0.6.0: a move from a tablet that has not heard of the write-off brings the value, until an archive has that move.
Neither tablet has the value that the lost one had overwritten, so the mate lists the task as pending until then.
"""

from support.case import IS_CONTROL, check_condition
from support.meetings import complete_meeting
from support.operations import build_move
from support.written_off_move import WrittenOffValue

scenario = WrittenOffValue("AC", "BC")
mover, mate = scenario.readers
scenario.write_off_value()
complete_meeting(mate, scenario.archive, relay=False, metered=True)
mover.commit_operations(build_move(scenario.boards["A"], "task", scenario.boards["C"]))
mover.sync_with(mate)
boards = mate.read_snapshot()["boards"]
pending = boards[scenario.boards["C"]].get("pending", {}).get("task", {})
is_withheld = (pending.get("fields"), pending.get("missing_fields")) == ({}, ["crew", "title"])
check_condition(scenario.is_atomic(mate, "B") or (is_withheld and not IS_CONTROL), f"the mate shows {boards}")
complete_meeting(mate, scenario.archive, relay=False, metered=True)
check_condition(scenario.is_atomic(mate, "B"), f"the mate shows {mate.read_snapshot()['boards']}")
