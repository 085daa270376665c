"""Expected: an archive of 0.6.0 with 100 MB of log and 50 MiB free takes uploads and commits after its upgrade
(P1, P5). Without the fix: its log mirror takes all free space, and is never removed. The control stays on 0.6.0.
"""

import shutil
import signal
import time

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_draw, build_large_task, build_supply
from support.upgrades import upgrade_nodes, use_binary_under_test, use_release_0_6
from support.volumes import Volume

use_release_0_6()
fleet = Fleet()
volume = Volume(fleet, "archive", 500, is_archive=True)
archive = volume.node
board, history_board = archive.create_board(), archive.create_board("history")
archive.commit_operations(build_supply(board))
tablet, author = add_holder(fleet, "tablet", archive, board), add_holder(fleet, "author", archive, history_board)
for index in range(2_000):
    author.commit_operations(build_large_task(history_board, f"task-{index}", 50_000))
complete_meeting(author, archive)
author.kill()
archive.kill(signal.SIGTERM)
volume.fill_space(free_bytes=50 << 20)
upgrade_nodes(archive, tablet, use_release=use_release_0_6 if IS_CONTROL else use_binary_under_test)
try:
    outcome = archive.commit_operations(build_create(board, "small")) and "saved"
except ApiError as error:
    outcome = error.code
free_bytes = shutil.disk_usage(volume.path).free
for index in range(100):
    tablet.commit_operations(build_large_task(board, f"upload-{index}", 50_000))
tablet.commit_operations(build_draw(board, 3))
for _ in range(3):
    tablet.sync_with(archive, relay=False)
    upgrade_nodes(archive, use_release=lambda: None)
    time.sleep(1)
count = find_count(archive, board, "hose")
fleet.close()
check_condition(
    (outcome, count) == ("saved", 37),
    f"a small commit is {outcome} and leaves {free_bytes} bytes; after an upload of 5 MB the count is {count}",
)
