"""Expected: a follower joins a reopened and assigned board when it meets an archive on a local link (AS3, AS5).
A faulty build keeps the board as closed if the archive has compacted the reopening, whatever the link.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
tablet, witness = fleet.add_node("tablet"), fleet.add_node("witness")
crew_board, board = archive.create_board("crew"), archive.create_board("division")
update_board(archive, board, closed=True)
tablet.send_request("PATCH", "/v1/assignments", {"follow": [crew_board]})
complete_meeting(tablet, archive, local=True)
update_board(archive, board, closed=False)
archive.send_request("PATCH", f"/v1/boards/{crew_board}/assignment", {"boards": [board]})
# Otherwise the tablet would get the archive's own entries whole, as their second copy.
complete_meeting(witness, archive)
if not IS_CONTROL:
    archive.send_request("POST", "/v1/compact")
for _ in range(4):
    complete_meeting(tablet, archive, local=True, names=True)
check_condition(board in tablet.read_snapshot()["boards"], "after four meetings, the tablet lacks the assigned board")
