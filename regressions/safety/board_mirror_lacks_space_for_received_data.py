"""Expected: what a device has shown stays shown (G5), and received data shows once there is space for it.
0.5.0: a full tablet shows received data whose update does not fit in its board mirror.
"""

import shutil
import time

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, sync_own_boards
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume, commit_until_full

MAX_WAIT_S = 30

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=64)
tablet, mate, filler_path = volume.node, fleet.add_node("mate"), volume.path / "filler"
board = mate.create_board()
mate.commit_operations(build_supply(board))
# These enlarge the reserve, and so the updates that the board mirror later omits.
for index in range(30):
    mate.commit_operations(build_large_task(board, f"old-{index}", 200_000))
complete_join(tablet, mate, board)
if not IS_CONTROL:
    volume.fill_space()
    commit_until_full(tablet, board, "photo")
    volume.shrink_filler(256 << 10)
mate.commit_operations(build_draw(board, 3))
tablet.sync_with(mate, relay=False)
tablet.commit_operations(build_draw(board, 1))
shown_count = find_active_count(tablet, board)
tablet.kill()
shutil.rmtree(tablet.directory + "/store")
count = find_active_count(tablet.start(), board)
check_condition(
    count == shown_count and count in (36, 39),
    f"the tablet showed the count {shown_count}, and shows {count} after its rebuild",
)
filler_path.unlink(missing_ok=True)
# The photos take 5 to 10 MB in each file, by the write-ahead log's length at the fill, so 64 MiB may not suffice.
volume.resize(128)
deadline = time.monotonic() + MAX_WAIT_S
while tablet.get_status()["disk"]["is_full"] and time.monotonic() < deadline:
    time.sleep(0.2)
check_condition(not tablet.get_status()["disk"]["is_full"], f"the disk is still full {MAX_WAIT_S} s after it got space")
sync_own_boards(tablet, mate)
count = find_active_count(tablet, board)
check_condition(count == 36, f"with free space and after a meeting the count is {count}, expected 36")
