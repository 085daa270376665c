"""Expected: an archive whose quota has no room for a second copy of its log takes commits and uploads, and completes
the copy once the quota is raised (P1, P5). The log has 30 MB, and the quota leaves 20 MiB. The control leaves 200 MiB.
"""

import errno
import os
import signal
from unittest import mock

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import measure_log_mirror, remove_log_mirror
from support.faults import Faults
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_large_task, build_supply
from support.testbed import wait_until


def has_log_mirror():
    archive.send_request("POST", "/v1/compact")
    return measure_log_mirror(archive) >= 32_000_000


fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet = add_holder(fleet, "tablet", archive, board)
for index in range(600):
    tablet.commit_operations(build_large_task(board, f"task-{index}", 50_000))
complete_meeting(tablet, archive)
archive.kill(signal.SIGTERM)
remove_log_mirror(archive)
faults = Faults(archive.directory)
faults.set_quota((200 if IS_CONTROL else 20) << 20, errno.EDQUOT)
with mock.patch.dict(os.environ, faults.environment):
    archive.start()
is_saved = archive.attempt_commit(build_draw(board, 10)) is not None
for index in range(40):
    tablet.commit_operations(build_large_task(board, f"upload-{index}", 50_000))
tablet.commit_operations(build_draw(board, 3))
tablet.sync_with(archive, relay=False)
count = find_count(archive, board, "hose")
faults.set_quota(200 << 20, errno.EDQUOT)
is_mirrored = wait_until(has_log_mirror, timeout_s=60, interval_s=1) is not None
fleet.close()
check_condition(
    is_saved and count == 27 and is_mirrored, f"is_saved: {is_saved}; count: {count}; is_mirrored: {is_mirrored}"
)
