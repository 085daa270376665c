"""Expected: a tablet gets a crew mate's edit on their common board, although the mate does not carry the tablet's other
board, on which nothing has changed (B2, B12, R3).
Open: the mate has the common board only as state, and cannot prove that the omitted transactions left the other alone.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

MEETING_COUNT = 6

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
boards = common_board, other_board = dispatcher.create_board("common"), dispatcher.create_board("other")
dispatcher.commit_operations(*(build_create(board, "first") for board in boards))
complete_meeting(dispatcher, archive)
tablet = add_holder(fleet, "tablet", archive, *boards)
tablet.commit_operations(build_create(other_board, "note"))
complete_meeting(tablet, archive)
dispatcher.commit_operations(build_create(common_board, "second"))
complete_meeting(dispatcher, archive)
archive.send_request("POST", "/v1/compact")  # Stands in for the retention period.
mate = add_holder(fleet, "mate", archive, *(boards if IS_CONTROL else [common_board]))
mate.commit_operations(build_create(common_board, "evacuate"))

for _ in range(MEETING_COUNT):
    complete_meeting(tablet, mate)
items = sorted(tablet.read_items(common_board))
check_condition("evacuate" in items, f"after {MEETING_COUNT} complete meetings the tablet shows {items}")
