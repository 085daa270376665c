"""Expected: damage causes a rebuild without an operator, and a write that fits is accepted (S11, S16, B6).
Once: if the damaged store has other devices' unarchived transactions, and no copy of them fits beside it, the tablet
keeps it and only reads and uploads until space is freed.
"""

import signal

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
    for index in range(20):
        mate.commit_operations(build_large_task(board, f"photo-{index}", 200_000))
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
