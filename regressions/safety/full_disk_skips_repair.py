"""Expected: a write that fails on a full disk has no effect, so a tablet that shows a transaction's draw also shows its
edit of a task that has concurrently moved between two of the tablet's boards (B3, I12, I13, S16).
0.4.0: if the repair does not fit, the roll-back leaves the task index at the unrepaired boards. The same step is then
published without a repair. The tasks show their old values, also after space is freed and the tablet is restarted.
"""

import contextlib
import errno
import signal

from support.case import IS_CONTROL, check_condition
from support.disk import WRITE, Disk
from support.fleet import ApiError, Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_create, build_draw, build_move, build_random_text, build_set, build_supply

TASK_IDS = [f"task-{index}" for index in range(60)]
# The repair must exceed the page cache, so that it is written before the commit. Its position varies between runs.
WRITE_INDEXES = [*range(4_000, 10_000, 500)] * 3

fleet = Fleet()
tablet, mover, editor, courier = (fleet.add_node(name) for name in ("tablet", "mover", "editor", "courier"))
source, destination = mover.create_board("source"), mover.create_board("destination")
mover.commit_operations(
    build_supply(source, count=len(TASK_IDS)), *(build_create(source, task, {"status": "new"}) for task in TASK_IDS)
)
complete_join(editor, mover, source, destination)
mover.commit_operations(*(build_move(source, task, destination) for task in TASK_IDS))
for task in TASK_IDS:
    photo = build_random_text(200_000, task)
    editor.commit_operations(build_set(source, task, status="done", photo=photo), build_draw(source, 1))
complete_join(tablet, mover, source, destination)
complete_meeting(courier, editor)
tablet_backup, courier_backup, disk = tablet.create_backup(), courier.create_backup(), Disk(tablet)

mismatches = {}
for write_index in WRITE_INDEXES:
    tablet.restore_backup(tablet_backup)
    tablet.kill(signal.SIGTERM)
    assert disk.start_node()
    # From this write until the meeting has failed, the disk is full.
    disk.set_fault(WRITE, errno.ENOSPC, skip_count=write_index, failure_count=0 if IS_CONTROL else 1 << 30)
    with contextlib.suppress(ApiError):
        print(write_index, tablet.sync_with(courier).get("error"))
    injected_count = disk.clear_fault()
    tablet.sync_with(courier)
    tablet.kill(signal.SIGTERM)
    complete_meeting(tablet.start(), courier)
    boards = tablet.read_snapshot()["boards"]
    undrawn_count = boards[source]["items"]["hose"]["counters"]["count"]
    new_count = sum(task["fields"]["status"] == "new" for task in boards[destination]["items"].values())
    if new_count != undrawn_count:
        mismatches[write_index] = f"{len(TASK_IDS) - undrawn_count} draws, {new_count} tasks still new"
    if mismatches or not injected_count:
        break
    courier.restore_backup(courier_backup)
fleet.close()
check_condition(
    not mismatches, f"each draw's transaction sets one task to done; by the first failed write, got {mismatches}"
)
