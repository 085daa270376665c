"""Expected: an edit follows any chain of complete meetings, here from an archive over a relay's uplink to a tablet
(B2). Open: the relay has not heard of the tablet yet, so its metered link leaves that board out.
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
complete_meeting(relay, archive, metered=not IS_CONTROL)
complete_meeting(tablet, relay)
check_condition("order" in tablet.read_items(board), "the chain of meetings did not bring the edit")
