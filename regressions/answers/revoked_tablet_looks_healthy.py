"""Expected: once a peer has refused a tablet as revoked, its status says so, also after a restart.
0.5.0: only the failed sync says so. The control revokes another tablet.
"""

import contextlib

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import ApiError, Fleet

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
fleet.add_node("other")
fleet.run_command("revoke", "other" if IS_CONTROL else "tablet", "--yes", "--data-dir", archive.directory)
with contextlib.suppress(ApiError):
    tablet.sync_with(archive)
for _ in range(2):
    status = run_cli(tablet, "status").stdout
    check_condition(("revoked" in status.lower()) != IS_CONTROL, f"the status is {status!r}")
    tablet.kill()
    tablet.start()
