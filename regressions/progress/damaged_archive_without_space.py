"""Expected: damage causes a rebuild without an operator, and reads continue on a full disk (S11, S17).
Without the fix: an archive without space for a second store does not start.
"""

import contextlib
import json
import signal
import time

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_draw, build_large_task, build_supply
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
draw_id = tablet.commit_operations(build_draw(board, 3))
tablet.sync_with(archive)
state = tablet.get_transaction_state(draw_id)
check_condition(IS_CONTROL or state == "saved", f"an archive in memory has made the draw {state}")
volume.free_space()
while archive.get_status()["disk"]["is_full"]:
    time.sleep(0.1)
complete_meeting(tablet, archive)
archive.kill()
count = find_active_count(archive.start(), board)
check_condition(count == 37, f"with space added, the archive shows the count {count}, expected 37")
