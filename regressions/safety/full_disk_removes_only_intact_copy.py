"""Expected: an archive that takes space from its log mirror keeps the only intact copy of an entry (G11, S12).
The database has a flipped byte that nothing has read, and the disk is then filled. The control has no damage.
"""

import signal

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path, measure_log_mirror
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_draw, build_large_task, build_random_text, build_set, build_supply
from support.testbed import wait_until
from support.volumes import Volume


def has_released_space():
    volume.fill_space(free_bytes=0)
    archive.attempt_commit(build_set(board, "task", status="done"))
    return measure_log_mirror(archive) == 0


fleet = Fleet()
volume = Volume(fleet, "archive", 200, is_archive=True)
archive = volume.node
board, note = archive.create_board(), build_random_text(20_000, 1)
archive.commit_operations(build_supply(board))
author = add_holder(fleet, "author", archive, board)
author.commit_operations(build_draw(board, 3), build_create(board, "task", {"note": note}))
author.commit_operations(build_set(board, "task", note=None))
for index in range(200):
    author.commit_operations(build_large_task(board, f"task-{index}", 50_000))
complete_meeting(author, archive)
author.kill()
archive.commit_operations(build_draw(board, 10))
archive.send_request("POST", "/v1/compact")
archive.kill(signal.SIGTERM)
assert measure_log_mirror(archive) > 10_000_000
path = get_database_path(archive)
if not IS_CONTROL:
    flip_byte(path, max(path.read_bytes().find(note[start : start + 16].encode()) for start in (9_000, 9_100)))
archive.start()
is_released = wait_until(has_released_space, timeout_s=60, interval_s=1) is not None
volume.free_space()
second = fleet.add_node("second", is_archive=True)
sync_through(archive, second, must_complete=False)
missing, count = second.get_status()["missing"], find_active_count(second, board)
fleet.close()
check_condition(
    is_released and not missing and count == 27, f"is_released: {is_released}; missing: {missing}; the count is {count}"
)
