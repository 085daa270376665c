"""A tablet whose store fails one read while it receives moves that conflict with those that it shows."""

import contextlib
import errno
import signal

from support.case import IS_CONTROL
from support.disk import READ, Disk
from support.fleet import ApiError, Fleet, Proxy
from support.meetings import complete_join, complete_meeting
from support.operations import build_create, build_large_task, build_move

TASK_IDS = [f"task-{index}" for index in range(60)]
MAX_READ_COUNT = 100


def count_duplicates(node):
    """Returns how many more tasks `node` shows than there are."""
    boards = node.read_snapshot()["boards"].values()
    return sum(task in board["items"] for board in boards for task in TASK_IDS) - len(TASK_IDS)


def sweep_failed_reads():
    """Yields the index of each read of the meeting, and the tablet after its failure, a restart and more meetings."""
    fleet = Fleet()
    tablet, first, second, courier = (fleet.add_node(name) for name in ("tablet", "first", "second", "courier"))
    boards = source, north, south, notes = [first.create_board(name) for name in ("source", "north", "south", "notes")]
    # The log needs several pages, so that storing the repair reads one.
    for index in range(20):
        first.commit_operations(build_large_task(notes, f"note-{index}", 2_000))
    first.commit_operations(*(build_create(source, task, {"title": task, "status": "new"}) for task in TASK_IDS))
    for node in (tablet, second):
        complete_join(node, first, *boards)
    first.commit_operations(*(build_move(source, task, north) for task in TASK_IDS))
    second.commit_operations(*(build_move(source, task, south) for task in TASK_IDS))
    # The download continues after the conflicting moves, so the tablet stores them before it applies them.
    for index in range(20):
        second.commit_operations(build_large_task(notes, f"photo-{index}", 6_000))
    complete_meeting(tablet, first)
    complete_meeting(courier, second)
    tablet.kill(signal.SIGTERM)
    tablet_backup, courier_backup, disk = tablet.start().create_backup(), courier.create_backup(), Disk(tablet)

    for read_index in range(MAX_READ_COUNT):
        tablet.restore_backup(tablet_backup)
        tablet.kill(signal.SIGTERM)
        assert disk.start_node()
        disk.set_fault(READ, errno.EIO, skip_count=read_index, failure_count=0 if IS_CONTROL else 1)
        with contextlib.closing(Proxy(courier, bytes_per_s=1_000_000)) as proxy, contextlib.suppress(ApiError):
            print(read_index, tablet.sync_with(proxy).get("error"))
        injected_count = disk.clear_fault()
        complete_meeting(tablet, courier)
        tablet.kill(signal.SIGTERM)
        complete_meeting(tablet.start(), courier)
        yield read_index, tablet
        if not injected_count:
            break
        courier.restore_backup(courier_backup)
    fleet.close()
