"""Expected: a follower that has left a closed board of its assignment joins it again after its reopening, on an uplink.
A faulty build never heard of the reopening, which is an entry on a board that the tablet lacks.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
tablet, witness = fleet.add_node("tablet"), fleet.add_node("witness")
crew_board, board = archive.create_board("crew"), archive.create_board("division")
archive.send_request("PATCH", f"/v1/boards/{crew_board}/assignment", {"boards": [board]})
update_board(archive, board, closed=not IS_CONTROL)
tablet.send_request("PATCH", "/v1/assignments", {"follow": [crew_board]})
for _ in range(2):
    complete_meeting(tablet, archive, local=True)
assert (board in tablet.read_snapshot()["boards"]) == IS_CONTROL
update_board(archive, board, closed=False)
# Otherwise the tablet would get the archive's own entries whole, as their second copy.
complete_meeting(witness, archive)
complete_meeting(tablet, archive, metered=True)
check_condition(board in tablet.read_snapshot()["boards"], "after a meeting, the tablet lacks the reopened board")
