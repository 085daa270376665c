"""Expected: a local write fails with `storage_full` only if it does not fit (S16, S19, B6). This tablet has a disk of
64 MiB, and under 10 MB of items. Without the fix: each edit of a task appends its whole slot to `board-mirror`, which
only a maintenance shortens, and never on a full disk. Its obsolete updates fill the disk, and stay through
maintenances and restarts, so writes are refused for good.
"""

import os
import signal

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks_and_wait
from support.fleet import ApiError, Fleet
from support.operations import build_large_task, build_set
from support.volumes import Volume

EDIT_COUNT, TASK_COUNT, PHOTO_BYTES = 300, 20, 240_000

fleet = Fleet()
tablet = Volume(fleet, "tablet", size_mib=64).node
board = tablet.create_board()
tablet.commit_operations(build_large_task(board, "photo", PHOTO_BYTES))
for index in range(EDIT_COUNT):
    if index % 100 == 0 and IS_CONTROL:
        set_clocks_and_wait(fleet, 0)
    tablet.commit_operations(build_set(board, "photo", progress=index))


def count_refused_commits(prefix):
    set_clocks_and_wait(fleet, 0)
    refused_count = 0
    for index in range(TASK_COUNT):
        try:
            tablet.commit_operations(build_large_task(board, f"{prefix}{index}", PHOTO_BYTES))
        except ApiError as error:
            assert error.code == "storage_full", error
            refused_count += 1
    return refused_count


refused_counts = [count_refused_commits("before")]
tablet.kill(signal.SIGTERM)
tablet.start()
refused_counts.append(count_refused_commits("after"))
paths = {name: f"{tablet.directory}/{name}" for name in ("board-mirror", "mirror", "store/store.db")}
lengths = {name: os.path.getsize(path) for name, path in paths.items() if os.path.exists(path)}
check_condition(
    refused_counts == [0, 0],
    f"of {TASK_COUNT} commits before and after a restart, {refused_counts} got storage_full; file lengths: {lengths}",
)
