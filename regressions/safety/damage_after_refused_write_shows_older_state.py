"""Expected: what a device has shown stays shown (G5).
Without the fix: a write that does not fit removes the received data that the board mirror has gained on a full disk.
"""

import contextlib
import shutil

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import complete_join
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=32)
tablet, mate = volume.node, fleet.add_node("mate")
board = mate.create_board()
mate.commit_operations(build_supply(board))
complete_join(tablet, mate, board)
if not IS_CONTROL:
    volume.fill_space()
    # The first write that does not fit releases the reserve.
    for index in range(100):
        if tablet.get_status()["disk"]["is_full"]:
            break
        try:
            tablet.commit_operations(build_large_task(board, f"task-{index}", 10_000))
        except ApiError as error:
            assert error.code == "storage_full", error
mate.commit_operations(build_draw(board, 3))
tablet.sync_with(mate, relay=False)
shown_count = find_active_count(tablet, board)
assert shown_count == 37, shown_count
with contextlib.suppress(ApiError):
    for index in range(0 if IS_CONTROL else 100):
        tablet.commit_operations(build_large_task(board, f"photo-{index}", 200_000))
tablet.kill()
shutil.rmtree(tablet.directory + "/store")
count = find_active_count(tablet.start(), board)
check_condition(count == 37, f"the tablet showed the count 37, and shows {count} after its rebuild")
