"""Expected: above 16 MiB the mirror is cut to 4 MiB once an archive has all of the device's transactions, and a write
fails with `storage_full` only if it does not fit (S20, S16, B6).
0.4.0: a tablet whose own writes have filled its disk uploads them, but has no space to cut the mirror or to record the
upload. About 30 MB of archived transactions stay in the mirror, and writes are refused for good.
"""

import os
import signal

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks_and_wait
from support.fleet import ApiError, Fleet
from support.operations import build_create, build_random_text, build_set
from support.volumes import Volume

COMMIT_COUNT, PHOTO_BYTES = 170, 200_000

fleet = Fleet()
tablet, archive = Volume(fleet, "tablet", size_mib=64).node, fleet.add_node("archive", is_archive=True)
board = tablet.create_board()
tablet.commit_operations(build_create(board, "task"))


def commit_photo(index):
    """Returns the transaction id, or None if the disk is full."""
    try:
        return tablet.commit_operations(build_set(board, "task", photo=build_random_text(PHOTO_BYTES, index)))
    except ApiError as error:
        assert error.code == "storage_full", error
        return None


for index in range(COMMIT_COUNT):
    if IS_CONTROL and index == 100:
        tablet.sync_with(archive)
    if index % 20 == 0:
        set_clocks_and_wait(fleet, 0)
    commit_photo(index)
for _ in range(2):
    tablet.sync_with(archive)
    set_clocks_and_wait(fleet, 0)
    tablet.kill(signal.SIGTERM)
    tablet.start()
assert archive.read_items(board) == tablet.read_items(board), "the archive lacks the tablet's last edit"
set_clocks_and_wait(fleet, 0)
refused_count = sum(commit_photo(index) is None for index in range(10))
check_condition(
    refused_count == 0,
    f"after the upload {refused_count} of 10 edits got storage_full; the mirror has "
    f"{os.path.getsize(tablet.directory + '/mirror')} B, and unarchived_count is "
    f"{tablet.get_status()['unarchived_count']}",
)
