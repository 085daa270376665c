"""Expected: a full disk refuses a new attachment and confirms none, and a full tablet still delivers its own."""

import random
import shutil

from support.attachments import add_attachment, get_attachment_state, read_attachment
from support.case import check_condition
from support.fleet import ApiError, Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_large_task
from support.volumes import Volume, commit_until_full

fleet = Fleet()
archive_volume, tablet_volume = Volume(fleet, "archive", 64, is_archive=True), Volume(fleet, "tablet", 64)
archive, tablet = archive_volume.node, tablet_volume.node
board, content = archive.create_board(), random.Random(1).randbytes(5_000_000)
complete_join(tablet, archive, board)
path = add_attachment(tablet, content)
for index in range(8):
    add_attachment(tablet, content[index : index + 2_000_000])

archive_volume.fill_space(9_000_000)
complete_meeting(tablet, archive)
state = get_attachment_state(tablet, path)
check_condition(state == "saved", f"the attachment is {state}, although the archive has no room for it")
free_bytes = shutil.disk_usage(archive_volume.path).free
check_condition(free_bytes > 3_000_000, f"attachments have left the archive {free_bytes} bytes")
archive_volume.free_space()

tablet_volume.fill_space()
try:
    add_attachment(tablet, content[1:])
    check_condition(False, "the full tablet has accepted an attachment")
except ApiError as error:
    check_condition(error.code == "storage_full", f"the error is {error}")
commit_until_full(tablet, board, "filler")
for index in range(40):
    archive.commit_operations(build_large_task(board, f"news-{index}", 50_000))
tablet.sync_with(archive)
check_condition(read_attachment(archive, path) == content, "the full tablet has not delivered its attachment")
