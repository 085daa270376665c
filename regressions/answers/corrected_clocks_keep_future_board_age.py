"""Expected: once all clocks are right again, a meeting with the archive sets `current_as_of_s` to its time (O21, G7).
0.5.0: a time that was stored while both clocks were ahead outranks every later one, so the boards look current until
that date.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
tablet = add_holder(fleet, "tablet", archive, board)
for offset_s, item in [(0 if IS_CONTROL else 30 * DAY_S, "first"), (0, "second")]:
    set_clocks_and_wait(fleet, offset_s)
    archive.commit_operations(build_create(board, item))
    complete_meeting(tablet, archive)
meeting_s = time.time()

set_clocks_and_wait(fleet, DAY_S)
archive.commit_operations(build_create(board, "evacuate"))
set_clocks_and_wait(fleet, 2 * DAY_S)
excess_s = tablet.get_status()["current_as_of_s"] - meeting_s
check_condition(
    excess_s < 60, f"current_as_of_s is {excess_s / DAY_S:.1f} days after the last meeting, and an edit is missing"
)
