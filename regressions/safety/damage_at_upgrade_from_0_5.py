"""Expected: the mirror, the board mirror and `commit-count` of 0.5.0 protect the first upgraded start (S12, G5).
The control does not upgrade.
"""

import shutil

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.damage import count_log_frames, damage_log_frame
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_supply
from support.upgrades import use_binary_under_test, use_release_0_5

for fault in ("log", "database"):
    use_release_0_5()
    fleet = Fleet()
    mate = fleet.add_node("mate")
    boards = board, left_board = mate.create_board("kept"), mate.create_board("left")
    mate.commit_operations(*map(build_supply, boards))
    tablet = add_holder(fleet, "tablet", mate, *boards)
    frame_index = count_log_frames(tablet)
    mate.commit_operations(build_draw(board, 1))
    complete_meeting(tablet, mate)
    tablet.change_replica_set(leave=[left_board])
    transaction_id = tablet.commit_operations(build_draw(board, 2), request_id="draw")
    tablet.kill()
    if fault == "log":
        damage_log_frame(tablet, frame_index)
    else:
        shutil.rmtree(tablet.directory + "/store")
    if not IS_CONTROL:
        use_binary_under_test()
    actual = tablet.start().commit_operations(build_draw(board, 2), request_id="draw"), find_active_count(tablet, board)
    check_condition(actual == (transaction_id, 37), f"without the {fault}, the request and the count are {actual}")
    fleet.close()
