"""Expected: a tablet keeps a board that was closed before its join, with right clocks (I31, api.md, closing a board).
The faulty build confirms the join at the last piece of the archive's snapshot, although the meeting ends inside another
board's snapshot and that one is never installed. A holder then serves an open copy, and the earlier closing counts as
later. In the control the interrupted meeting is left out.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_in_window, sync_through
from support.operations import build_create, build_random_text

results = {}
for window_bytes in (8_000, 60_000):
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    board, large_board, own_board = (archive.create_board(name) for name in ("closed", "large", "own"))
    archive.commit_operations(build_create(board, "task"))
    archive.commit_operations(
        *(build_create(large_board, f"task-{index}", {"text": build_random_text(1_000, index)}) for index in range(200))
    )
    holder = add_holder(fleet, "holder", archive, board, large_board, own_board)
    tablet = add_holder(fleet, "tablet", archive, own_board)
    update_board(archive, board, closed=True)
    set_clocks(fleet, DAY_S)
    tablet.change_replica_set(join=[board, large_board])
    if not IS_CONTROL:
        sync_in_window(tablet, archive, window_bytes)
    print(get_board_info(tablet, board))
    complete_meeting(tablet, holder)
    print(get_board_info(tablet, board))
    sync_through(archive, tablet)
    results[window_bytes] = get_board_info(tablet, board)["state"]
    fleet.close()
check_condition(set(results.values()) == {"active"}, f"by the bytes of the interrupted meeting, the board is {results}")
