"""Expected: an archive gives the space of its log mirror to an attachment, as it does to an upload (storage.md).
A faulty build keeps 30 MB of log mirror and refuses 25 MB for good, since attachments stop at the mirror's own margin.
The control has the same disk without the log mirror.
"""

import os
import shutil
import signal

from support.attachments import add_attachment, get_attachment_state
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_large_task
from support.volumes import Volume, fill_disk

fleet = Fleet()
volume = Volume(fleet, "archive", 400, is_archive=True)
archive = volume.node
board = archive.create_board()
tablet = add_holder(fleet, "tablet", archive, board)
for index in range(600):
    tablet.commit_operations(build_large_task(board, f"task-{index}", 50_000))
complete_meeting(tablet, archive)
archive.commit_operations(build_create(board, "small"))
archive.send_request("POST", "/v1/compact")
archive.kill(signal.SIGTERM)
archive.start()
assert (volume.path / "log-mirror" / "0").exists()
fill_disk(volume.path, free_bytes=24 << 20)
if IS_CONTROL:
    shutil.rmtree(volume.path / "log-mirror")
path = add_attachment(tablet, os.urandom(25_000_000))
for _ in range(3):
    tablet.sync_with(archive)
    archive.send_request("POST", "/v1/compact")
state, has_log_mirror = get_attachment_state(tablet, path), (volume.path / "log-mirror").exists()
fleet.close()
check_condition(state == "archived", f"the attachment is {state}; has_log_mirror: {has_log_mirror}")
