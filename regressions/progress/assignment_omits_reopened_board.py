"""Expected: a follower joins a board that dispatch has reopened and then assigned.
Once: the tablet has heard only of the closing, and its uplink does not bring the reopening.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
tablet, witness = fleet.add_node("tablet"), fleet.add_node("witness")
crew_board, board = archive.create_board("crew"), archive.create_board("division")
update_board(archive, board, closed=not IS_CONTROL)
tablet.send_request("PATCH", "/v1/assignments", {"follow": [crew_board]})
complete_meeting(tablet, archive, local=True)
update_board(archive, board, closed=False)
archive.send_request("PATCH", f"/v1/boards/{crew_board}/assignment", {"boards": [board]})
# Otherwise the tablet would get the archive's own entries whole, as their second copy.
complete_meeting(witness, archive)
for _ in range(4):
    complete_meeting(tablet, archive, metered=True)
check_condition(board in tablet.read_snapshot()["boards"], "after four meetings, the tablet lacks the assigned board")
