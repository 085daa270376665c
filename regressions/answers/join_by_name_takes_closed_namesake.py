"""Expected: a name that two of the peer's boards have is `invalid_request` and joins nothing (A19).
The binary: a tablet that has heard only of the earlier, closed board joins that one, and reports success.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting
from support.operations import build_create

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
old_board = archive.create_board("Division A")
archive.commit_operations(build_create(old_board, "old"))
update_board(archive, old_board, closed=True)
complete_meeting(tablet, archive)
new_board = archive.create_board("Division A")
archive.commit_operations(build_create(new_board, "new"))
if IS_CONTROL:
    complete_meeting(tablet, archive)
try:
    complete_meeting(tablet, archive, join=["Division A"])
except ApiError as error:
    assert error.code == "invalid_request", error
check_condition(
    old_board not in tablet.read_snapshot()["boards"], "the sync succeeded, and joined only the closed board"
)
