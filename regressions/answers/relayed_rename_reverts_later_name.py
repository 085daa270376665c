"""Expected: a name from an archive does not revert to an earlier one, and the join succeeds (I28, A19).
Without the fix: a relayed earlier rename overrides a later name that came without a stamp.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
old_board = dispatcher.create_board("Division A" if IS_CONTROL else "Divison A")
if not IS_CONTROL:
    update_board(dispatcher, old_board, name="Division A")
complete_meeting(dispatcher, archive)
mate = add_holder(fleet, "mate", archive, old_board)
mate.change_replica_set(leave=[old_board])
update_board(dispatcher, old_board, name="Division A (day 1)")
new_board = dispatcher.create_board("Division A")
dispatcher.commit_operations(build_create(new_board, "task"))
complete_meeting(dispatcher, archive)
complete_meeting(mate, archive, join=[new_board], metered=True)
tablet = fleet.add_node("tablet")
complete_meeting(tablet, archive, metered=True, names=True)
try:
    complete_meeting(tablet, mate, join=["Division A"])
except ApiError as error:
    print(error)
boards = list(tablet.read_snapshot()["boards"])
check_condition(boards == [new_board], f"the tablet shows {boards}, expected {[new_board]}")
