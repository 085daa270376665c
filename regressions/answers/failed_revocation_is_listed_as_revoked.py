"""Expected: `ridgesync devices` lists a device as revoked only if a node may have its revocation (O5).
0.5.0: `revoke` marks the register before it submits the notice, and keeps the mark when the node refuses it with
`storage_full`. The notice exists nowhere, and after a restart of the node the device syncs.
"""

import contextlib
import errno
import subprocess

from support.case import IS_CONTROL, check_condition
from support.disk import WRITE, Disk
from support.fleet import ApiError, Fleet

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
archive.kill()
disk = Disk(archive)
assert disk.start_node()
if not IS_CONTROL:
    disk.set_fault(WRITE, errno.ENOSPC, failure_count=1 << 30)
with contextlib.suppress(subprocess.CalledProcessError):
    fleet.run_command("revoke", "tablet", "--yes", "--data-dir", archive.directory)
archive.kill()
archive.start()
is_listed, can_sync = "revoked" in fleet.run_command("devices"), False
with contextlib.suppress(ApiError):
    can_sync = tablet.sync_with(archive)["complete"]
check_condition(
    not (is_listed and can_sync), "the tablet is listed as revoked, and completes a meeting with the archive"
)
