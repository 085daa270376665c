"""Expected: a failed read changes nothing, and a trimmed mirror keeps its latest 4 MiB (S13, S20).
0.4.0: if the read of the mirror fails once during a trim, the mirror is replaced by one without any transaction.
"""

import contextlib
import errno
import signal
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.disk import READ, Disk
from support.fleet import ApiError, Fleet
from support.operations import build_large_task

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = tablet.create_board()
for index in range(70):
    tablet.commit_operations(build_large_task(board, f"t{index}", 250_000))
    if index == 60:  # The mirror is still below 16 MiB.
        tablet.sync_with(archive)
tablet.kill(signal.SIGTERM)
disk = Disk(tablet)
assert disk.start_node()
tablet.sync_with(archive)
assert tablet.get_status()["unarchived_count"] == 0
if not IS_CONTROL:
    disk.set_fault(READ, errno.EIO)
with contextlib.suppress(ApiError):
    tablet.send_request("POST", "/v1/compact")
disk.clear_fault()
length = Path(tablet.directory, "mirror").stat().st_size
check_condition(length >= 3 << 20, f"expected a mirror of about 4 MiB or more, got {length} bytes")
