"""Expected: a name from an archive does not revert to an earlier one, and a join by name succeeds (I28,
A19).
An unrelated write-off has invalidated the stamps of all names.
"""

import contextlib

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create
from support.unrelated_write_off import prepare_write_off

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
lost_id = prepare_write_off(fleet, archive)
old_board = dispatcher.create_board("Divison A")
update_board(dispatcher, old_board, name="Division A")
complete_meeting(dispatcher, archive)
mate = add_holder(fleet, "mate", archive, old_board)
mate.change_replica_set(leave=[old_board])
update_board(dispatcher, old_board, name="Division A (day 1)")
new_board = dispatcher.create_board("Division A")
dispatcher.commit_operations(build_create(new_board, "task"))
complete_meeting(dispatcher, archive)
tablet = fleet.add_node("tablet")
complete_meeting(tablet, archive, metered=True, names=True)
if not IS_CONTROL:
    fleet.request_write_off(lost_id, archive)
complete_meeting(mate, archive, join=[new_board], metered=True)
complete_meeting(tablet, archive, metered=True, names=True)
assert get_board_info(tablet, old_board)["name"] == "Division A (day 1)"
with contextlib.suppress(ApiError):
    complete_meeting(tablet, mate, join=["Division A"])
boards = list(tablet.read_snapshot()["boards"])
complete_meeting(tablet, mate)
complete_meeting(tablet, archive, metered=True, names=True)
name = get_board_info(tablet, old_board)["name"]
check_condition(
    boards == [new_board] and name == "Division A (day 1)",
    f"the tablet shows {boards}, expected {[new_board]}, and the old board's name is {name!r}",
)
