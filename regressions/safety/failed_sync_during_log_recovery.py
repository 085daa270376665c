"""Expected: after damage to the write-ahead log the device restores its own writes, also if one sync fails (S10, S12,
S4).
0.4.0: revoking the failed recovery commit lowers `commit-count`. The next start sees no damage, and never restores the
acknowledged transactions, although the mirror has them.
"""

import errno
import shutil

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import count_log_frames, damage_log_frame
from support.disk import SYNC, Disk
from support.fleet import Fleet
from support.operations import build_add, build_supply

MAX_SYNC_COUNT = 50

tablet = Fleet().add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board, "hose", 40))
frame_index = count_log_frames(tablet)
for _ in range(5):
    tablet.commit_operations(build_add(board, "hose", -1))
tablet.kill()
damage_log_frame(tablet, frame_index)
damaged_directory = shutil.copytree(tablet.directory, tablet.directory + ".damaged")
disk = Disk(tablet)
counts = []
for sync_index in range(MAX_SYNC_COUNT):
    shutil.rmtree(tablet.directory)
    shutil.copytree(damaged_directory, tablet.directory)
    disk.set_fault(SYNC, errno.EIO, skip_count=sync_index, failure_count=0 if IS_CONTROL else 1)
    disk.start_node()
    injected_count = disk.clear_fault()
    tablet.kill()
    tablet.start().send_request("POST", "/v1/compact")  # Returns after the log has been applied.
    counts.append(find_count(tablet, board, "hose"))
    tablet.kill()
    if not injected_count:
        break
check_condition(set(counts) == {35}, f"expected the count 35; by the index of the one failed sync, got {counts}")
