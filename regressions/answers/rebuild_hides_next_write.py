"""Expected: a read shows an acknowledged write, also directly after a rebuild (G4, B6).
Without the fix: if the new store reaches the commit count of the old one, that commit is not published.
"""

import contextlib
import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import ApiError, Fleet
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=64)
tablet = volume.node
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
# Another program takes the space of the reserve, and of the files that a stop removes.
for index in range(4):
    tablet.kill(signal.SIGTERM)
    volume.fill_space()
    tablet.start()
    with contextlib.suppress(ApiError):
        tablet.commit_operations(build_large_task(board, f"task-{index}", 100))
tablet.kill(signal.SIGTERM)
volume.fill_space()
damage_state_row(tablet)
assert find_count(tablet.start(), board, "hose") == 40
assert (volume.path / "salvage").exists(), "the store is not in memory"
volume.free_space()
if IS_CONTROL:
    tablet.kill(signal.SIGTERM)
    tablet.start()
transaction = tablet.commit_operations(build_draw(board, 3))
count = find_count(tablet, board, "hose")
check_condition(count == 37, f"the tablet has acknowledged the draw {transaction}, and reads {count}, expected 37")
