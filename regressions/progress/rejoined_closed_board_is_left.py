"""Expected: a tablet keeps a closed board exactly if its join has `keep_closed`, under any clocks (I29).
It has left the open board with an unarchived edit, so the sync with `"join"` installs its retained, open copy.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_create, build_set

# The retained copy races with the archive's snapshot.
BOARD_COUNT = 24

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
    tablet.send_request("PUT", "/v1/clock", {"offset_s": (index % 3 - 1) * DAY_S})
    complete_meeting(tablet, archive, join=[board], keep_closed=index % 2 == 0)
    complete_meeting(tablet, archive)
    states.append(get_board_info(tablet, board)["state"])
expected = ["active", "absent"] * (BOARD_COUNT // 2)
check_condition(states == expected, f"with keep_closed true and false in turn, the states are {states}")
