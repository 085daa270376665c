"""Expected: damage causes a rebuild without an operator, and reads continue on a full disk (S11, S17).
Open: an archive without space for a second store does not start.
"""

import contextlib
import json
import signal

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_large_task, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "archive", size_mib=96, is_archive=True)
archive, tablet = volume.node, fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
for index in range(80):
    tablet.commit_operations(build_large_task(board, f"task-{index}", 200_000))
complete_meeting(tablet, archive)
archive.kill(signal.SIGTERM)
volume.fill_space()
if not IS_CONTROL:
    damage_state_row(archive)
count = None
with contextlib.suppress(json.JSONDecodeError):  # A refused start prints no addresses.
    count = find_active_count(archive.start(), board)
check_condition(count == 40, f"the archive does not start, or shows the count {count}, expected 40")
