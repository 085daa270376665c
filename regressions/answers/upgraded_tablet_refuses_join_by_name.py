"""Expected: a join by a name that exactly one board has succeeds, if the tablet knows every present name (A19).
Without the fix: a name that 0.4.0 downloaded has no stamp after the upgrade, so a peer's outdated rename overrides it.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_5()
fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
old_board = dispatcher.create_board("Divison A")
update_board(dispatcher, old_board, name="Division A")
complete_meeting(dispatcher, archive)
mate = add_holder(fleet, "mate", archive, old_board)
mate.change_replica_set(leave=[old_board])
update_board(dispatcher, old_board, name="Division A (day 1)")
new_board = dispatcher.create_board("Division A")
dispatcher.commit_operations(build_create(new_board, "task"))
complete_meeting(dispatcher, archive)
complete_meeting(mate, archive, join=[new_board], metered=True)
if not IS_CONTROL:
    use_release_0_4()
tablet = fleet.add_node("tablet")
complete_meeting(tablet, archive, metered=True, names=True)
upgrade_nodes(*fleet.nodes)
complete_meeting(tablet, archive, metered=True, names=True)
assert get_board_info(tablet, old_board)["name"] == "Division A (day 1)"
try:
    complete_meeting(tablet, mate, join=["Division A"], relay=False)
except ApiError as error:
    print(error)
boards = list(tablet.read_snapshot()["boards"])
check_condition(boards == [new_board], f"the tablet shows {boards}, expected {[new_board]}")
