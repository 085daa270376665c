"""Expected: a relay's uplink can omit the board of a tablet that it has not heard of, which is a stated limit. Its next
round trip then brings the edit (B2, R13).
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
relay, board = fleet.add_node("relay"), dispatcher.create_board()
complete_meeting(dispatcher, archive)
tablet = add_holder(fleet, "tablet", archive, board)
dispatcher.commit_operations(build_create(board, "order"))

complete_meeting(dispatcher, archive)
for _ in range(1 if IS_CONTROL else 2):
    complete_meeting(relay, archive, metered=not IS_CONTROL)
    complete_meeting(tablet, relay)
check_condition("order" in tablet.read_items(board), "the relay's round trip did not bring the edit")
