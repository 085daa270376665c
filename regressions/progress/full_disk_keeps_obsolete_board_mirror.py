"""Expected: a local write fails with `storage_full` only if it does not fit (S16, B6).
Without the fix: on a full disk, `board-mirror` kept megabytes of values that later edits had removed.
"""

import contextlib
import os

from support.case import check_condition
from support.fleet import ApiError, Fleet
from support.operations import build_large_task, build_set
from support.volumes import Volume

TASK_COUNT, PHOTO_BYTES = 16, 240_000

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=64)
tablet = volume.node
board = tablet.create_board()
for index in range(TASK_COUNT):
    tablet.commit_operations(build_large_task(board, f"photo-{index}", PHOTO_BYTES))
tablet.commit_operations(*(build_set(board, f"photo-{index}", note=None) for index in range(TASK_COUNT)))
volume.fill_space()
# The store's own mirror has no space for this commit until the node has released some.
with contextlib.suppress(ApiError):
    tablet.commit_operations(build_large_task(board, "last", PHOTO_BYTES))
length = os.path.getsize(tablet.directory + "/board-mirror")
check_condition(length < 4 * PHOTO_BYTES, f"board-mirror has {length} bytes for one photo")
