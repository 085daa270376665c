"""Expected: damage causes a rebuild without an operator, and a write that fits is accepted (S11, S16, B6).
Without the fix: if the damaged store has another device's unarchived transaction, and no second store fits beside it,
the tablet keeps it and only reads and uploads until space is freed.
"""

import signal

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import ApiError, Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=48)
tablet, archive, mate = volume.node, fleet.add_node("archive", is_archive=True), fleet.add_node("mate")
board = mate.create_board()
mate.commit_operations(build_supply(board))
for batch in range(20):
    mate.commit_operations(*(build_large_task(board, f"task-{batch}-{index}", 1_500) for index in range(100)))
complete_meeting(mate, archive)
complete_join(tablet, archive, board)
if not IS_CONTROL:
    mate.commit_operations(build_draw(board, 1))
    complete_meeting(tablet, mate)
tablet.kill(signal.SIGTERM)
volume.fill_space()
damage_state_row(tablet)
try:
    tablet.start().commit_operations(build_draw(board, 2))
    error_code = None
except ApiError as error:
    error_code = error.code
check_condition(error_code is None, f"after the rebuild a draw is refused with {error_code}")
tablet.kill()
# The meeting also downloads the 3 MB of history that the rebuild has dropped, and ends incomplete if they do not fit.
result = tablet.start().sync_with(archive)
assert result["complete"] or "the disk is full" in result["error"], result
count = read_count(archive, board)
check_condition(count == (38 if IS_CONTROL else 37), f"the tablet's upload gives the count {count}")
complete_meeting(tablet, archive)
