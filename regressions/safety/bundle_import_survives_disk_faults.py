"""Expected: after a disk fault and a power loss, an import shows all of its boards or none, and can be repeated."""

import contextlib
import errno
import http.client
import subprocess
from pathlib import Path

from support.case import BINARY, check_condition
from support.disk import KILL, SYNC, WRITE, Disk
from support.fleet import ApiError, Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = [archive.create_board(), archive.create_board()]
crew, other = (add_holder(fleet, name, archive, *boards) for name in ("crew", "other"))
crew.kill()
disk = Disk(crew, records_syncs=True)
disk.start_node()
path, fault_count = Path(fleet.directory, "reply.bundle"), 0
faults = [
    (call_mask, error, skip_count)
    for call_mask, skip_counts in [(WRITE, (0, 1, 3, 6)), (SYNC, (0, 1))]
    for error in (KILL, errno.EIO, errno.ENOSPC)
    for skip_count in skip_counts
]
for index, fault in enumerate(faults):
    other.commit_operations(*(build_create(board, f"other-{index}") for board in boards))
    complete_meeting(other, archive)
    subprocess.run([BINARY, "bundle", "export", path, "--all-boards", "--data-dir", archive.directory], check=True)
    crew.commit_operations(build_create(boards[0], f"own-{index}"))
    disk.set_fault(*fault)
    report = None
    with contextlib.suppress(ApiError, OSError, http.client.HTTPException):
        report = crew.send_request("POST", "/v1/bundles/import", path.read_bytes())
    fault_count += bool(disk.clear_fault())
    disk.simulate_power_loss()
    assert disk.start_node()
    shown = [f"other-{index}" in crew.read_items(board) for board in boards]
    check_condition(all(shown) or not (any(shown) or report), f"the boards show {shown} after {fault}: {report}")
    crew.send_request("POST", "/v1/bundles/import", path.read_bytes())
    counts = [len(crew.read_items(board)) for board in boards]
    check_condition(counts == [2 * index + 2, index + 1], f"the boards have {counts} items after {fault}")
assert fault_count > len(faults) / 2, fault_count
