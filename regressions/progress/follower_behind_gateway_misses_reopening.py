"""Expected: a follower that meets only a gateway joins a reopened board of its assignment (AS5, B2).
In a faulty build only the follower asks for the label, and its gateway never gets the reopening on an uplink. In the
control the follower meets the archive itself.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through
from support.testbed import wait_until

fleet = Fleet()
archive, gateway = fleet.add_node("archive", is_archive=True), fleet.add_node("gateway")
tablet, dispatcher = fleet.add_node("tablet"), fleet.add_node("dispatcher")
crew_board, board = archive.create_board("crew"), archive.create_board("division")
archive.send_request("PATCH", f"/v1/boards/{crew_board}/assignment", {"boards": [board]})
update_board(archive, board, closed=True)
tablet.send_request("PATCH", "/v1/assignments", {"follow": [crew_board]})
dispatcher.send_request("PATCH", "/v1/replica-set", {"join": [board], "keep_closed": True})
sync_through(archive, dispatcher, tablet)
assert wait_until(lambda: board not in tablet.read_snapshot()["boards"], 30) is not None


def run_round_trips(peer):
    for _ in range(5):
        complete_meeting(gateway, archive, metered=True)
        complete_meeting(tablet, peer, metered=peer is archive)


run_round_trips(gateway)
update_board(dispatcher, board, closed=False)
complete_meeting(dispatcher, archive)
run_round_trips(archive if IS_CONTROL else gateway)
check_condition(board in tablet.read_snapshot()["boards"], "after 5 round trips the follower lacks the reopened board")
