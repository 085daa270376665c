"""Expected: a name that two of the peer's boards have is `invalid_request` and joins nothing (A19).
Without the fix: the peer has first heard of the second board after its rename, so it has no stamp.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
old_board, new_board = archive.create_board("Division A"), archive.create_board("Division A draft")
archive.commit_operations(build_create(old_board, "old"), build_create(new_board, "new"))
if not IS_CONTROL:
    complete_meeting(tablet, archive)
dispatcher = add_holder(fleet, "dispatcher", archive, new_board)
update_board(dispatcher, new_board, name="Division A")
complete_meeting(dispatcher, archive)
mate = fleet.add_node("mate")
complete_meeting(mate, archive, join=[old_board], metered=True)
assert [get_board_info(mate, board)["name"] for board in (old_board, new_board)] == ["Division A"] * 2
try:
    complete_meeting(tablet, mate, join=["Division A"])
except ApiError as error:
    assert error.code == "invalid_request", error
check_condition(
    old_board not in tablet.read_snapshot()["boards"], "the sync succeeded, and joined one of the two boards"
)
