"""Expected: a device shows a commit only with its own earlier transactions on that board (G1, B4). After the loss of
its database and board mirror, 0.6.0 holds back a commit whose past it lacks, and shows the next one without it. The
board must be writable again after meetings, also if no other device has it. The control keeps the board mirror.
"""

import itertools
import shutil
from pathlib import Path

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting, sync_through
from support.operations import build_draw, build_supply

for is_shared, has_archive in itertools.product([True, False], repeat=2):
    fleet = Fleet()
    tablet, peer = fleet.add_node("tablet"), fleet.add_node("peer", is_archive=has_archive)
    peer_board = peer.create_board("joined")
    peer.commit_operations(build_supply(peer_board))
    complete_join(tablet, peer, peer_board)
    board = tablet.create_board("created")
    tablet.commit_operations(build_supply(board))
    if is_shared and has_archive:
        complete_meeting(tablet, peer)
    elif is_shared:
        complete_join(peer, tablet, board)
    (peer if is_shared else tablet).commit_operations(build_draw(board, 3))
    if is_shared:
        complete_meeting(tablet, peer)
    tablet.commit_operations(build_draw(board, 10))
    tablet.kill()
    shutil.rmtree(tablet.directory + "/store")
    if not IS_CONTROL:
        Path(tablet.directory, "board-mirror").unlink()
    is_accepted = tablet.start().attempt_commit(build_supply(board, "later")) is not None
    count, variant = find_count(tablet, board, "hose"), f"is_shared {is_shared}, has_archive {has_archive}"
    check_condition(count == (27 if is_accepted else "board_joining"), f"{variant}: the tablet shows {count}")
    sync_through(peer, tablet)
    tablet.commit_operations(build_draw(board, 1))
    count = find_count(tablet, board, "hose")
    check_condition(count == 26, f"{variant}: after the meetings the tablet shows {count}, expected 26")
    fleet.close()
