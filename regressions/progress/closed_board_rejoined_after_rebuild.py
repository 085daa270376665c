"""Expected: a closed board that a tablet has left stays out of its replica set after a rebuild (I29, S11).
0.4.0: the automatic leave is never written to the mirror. A rebuild joins each such board again, and the tablet keeps
it.
"""

import signal

from support.api import find_board_info
from support.case import IS_CONTROL, check_condition
from support.damage import truncate_database
from support.fleet import Fleet
from support.operations import build_supply

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = archive.create_board()
archive.commit_operations(build_supply(board, "hose", 40))
tablet.change_replica_set(join=[board])
tablet.sync_with(archive)
archive.send_request("PATCH", f"/v1/boards/{board}", {"closed": True})
for _ in range(2):
    tablet.sync_with(archive)
assert find_board_info(tablet, board)["state"] == "absent", "the tablet has not left the closed board"
tablet.kill(signal.SIGTERM)
tablet.start().kill(signal.SIGTERM)
if not IS_CONTROL:
    truncate_database(tablet)
tablet.start()
for _ in range(4):
    tablet.sync_with(archive)
info = find_board_info(tablet, board)
check_condition(info["state"] == "absent", f"expected the state absent after 4 meetings, got {info}")
