"""Expected: an archive gives the space of its log mirror to an upload, and writes it again once it fits (P1, P5).
The mirror has 30 MB, the upload 20 MB, and the disk is full. The control leaves 100 MiB free.
"""

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import measure_log_mirror
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_draw, build_large_task, build_supply
from support.testbed import wait_until
from support.volumes import Volume


def upload_entries():
    tablet.sync_with(archive, relay=False)
    return find_count(archive, board, "hose") == 37


def has_log_mirror(byte_count=50_000_000):
    archive.send_request("POST", "/v1/compact")
    return measure_log_mirror(archive) >= byte_count


fleet = Fleet()
volume = Volume(fleet, "archive", 400, is_archive=True)
archive = volume.node
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet = add_holder(fleet, "tablet", archive, board)
for index in range(600):
    tablet.commit_operations(build_large_task(board, f"task-{index}", 50_000))
complete_meeting(tablet, archive)
archive.commit_operations(build_create(board, "small"))
assert has_log_mirror(30_000_000)
for index in range(400):
    tablet.commit_operations(build_large_task(board, f"upload-{index}", 50_000))
tablet.commit_operations(build_draw(board, 3))
volume.fill_space(free_bytes=100 << 20 if IS_CONTROL else 0)
has_arrived = wait_until(upload_entries, timeout_s=60, interval_s=1) is not None
volume.free_space()
is_mirrored = wait_until(has_log_mirror, timeout_s=60, interval_s=1) is not None
fleet.close()
check_condition(has_arrived and is_mirrored, f"has_arrived: {has_arrived}; is_mirrored: {is_mirrored}")
