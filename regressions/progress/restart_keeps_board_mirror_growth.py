"""Expected: the growth of the board mirror on a full disk is removed once a write needs that space (S16, B6)."""

import contextlib
import signal

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.operations import (
    build_large_task,
)
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=96)
tablet, path = volume.node, volume.path / "board-mirror"
board = tablet.create_board()
for index in range(40):
    tablet.commit_operations(build_large_task(board, f"old-{index}", 200_000))
tablet.kill(signal.SIGTERM)
tablet.start()
volume.fill_space()
initial_length = path.stat().st_size
with contextlib.suppress(ApiError):
    for commit_count in range(1_000):
        if commit_count == 80 and not IS_CONTROL:
            tablet.kill(signal.SIGTERM)
            tablet.start()
        tablet.commit_operations(build_large_task(board, f"task-{commit_count}", 50_000))
growth = path.stat().st_size - initial_length
print("commit_count", commit_count)
check_condition(
    growth < 50_000, f"a write is refused after {commit_count}, and the board mirror has grown by {growth} B"
)
