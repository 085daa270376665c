"""Expected: a follower with a live uplink joins a reopened board of its assignment (AS3, AS5).
A faulty build asks for the labels of closed assigned boards only when one of its stored boards has news. The control
opens the session after the reopening.
"""

import time

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through
from support.testbed import wait_until

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
tablet, dispatcher = fleet.add_node("tablet"), fleet.add_node("dispatcher")
crew_board, board = archive.create_board("crew"), archive.create_board("division")
archive.send_request("PATCH", f"/v1/boards/{crew_board}/assignment", {"boards": [board]})
update_board(archive, board, closed=True)
tablet.send_request("PATCH", "/v1/assignments", {"follow": [crew_board]})
dispatcher.send_request("PATCH", "/v1/replica-set", {"join": [crew_board, board], "keep_closed": True})
sync_through(archive, dispatcher, tablet)
assert wait_until(lambda: board not in tablet.read_snapshot()["boards"], 30) is not None

if not IS_CONTROL:
    tablet.sync_with(archive, live=True, metered=True)
    time.sleep(3)  # The session becomes idle.
update_board(dispatcher, board, closed=False)
complete_meeting(dispatcher, archive)
if IS_CONTROL:
    tablet.sync_with(archive, live=True, metered=True)
check_condition(
    wait_until(lambda: board in tablet.read_snapshot()["boards"], 20) is not None,
    "20 s after the archive has got the reopening, its live follower lacks the board",
)
