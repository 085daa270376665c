"""Expected: a name that two of the peer's boards have is `invalid_request` and joins nothing (A19).
Without the fix: a tablet that knows one of two open boards only by its earlier name joins the other. Release 0.4.0
has written the rename.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting
from support.operations import build_create
from support.upgrades import upgrade_nodes, use_release_0_4

use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
tablet = fleet.add_node("tablet")
old_board, new_board = archive.create_board("Division A"), archive.create_board("Division A draft")
archive.commit_operations(build_create(old_board, "old"), build_create(new_board, "new"))
if not IS_CONTROL:
    complete_meeting(tablet, archive)
update_board(archive, new_board, name="Division A")
upgrade_nodes(*fleet.nodes)
try:
    complete_meeting(tablet, archive, join=["Division A"], relay=False)
except ApiError as error:
    assert error.code == "invalid_request", error
check_condition(
    old_board not in tablet.read_snapshot()["boards"], "the sync succeeded, and joined one of the two boards"
)
