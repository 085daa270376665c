"""Expected: a tablet that joins a board which is already closed keeps it, also if it stored that board earlier (I29,
A19).
0.4.0: if the tablet left the open board with an unarchived edit, the join installs its retained, open copy. The close
then counts as new, so the sync with `"join"` is complete, and the board is `absent` afterwards.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_create, build_set

# The retained copy races with the archive's snapshot.
BOARD_COUNT = 10

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
tablet.create_board("own")
states = []
for index in range(BOARD_COUNT):
    board = archive.create_board(f"Day {index}")
    archive.commit_operations(build_create(board, f"t{index}"))
    if not IS_CONTROL:
        complete_join(tablet, archive, board)
        tablet.commit_operations(build_set(board, f"t{index}", status="done"))
        tablet.change_replica_set(leave=[board])
    update_board(archive, board, closed=True)
    complete_meeting(tablet, archive, join=[board])
    complete_meeting(tablet, archive)
    states.append(get_board_info(tablet, board)["state"])
check_condition(set(states) == {"active"}, f"after joining {BOARD_COUNT} closed boards, their states are {states}")
