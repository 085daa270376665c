"""Expected: a revocation that release 0.4.0 stored survives the loss of the database right after an upgrade (O5, O12).
0.4.0: its mirror has no notices, and its `commit-count` says that the mirror is complete.
"""

import contextlib
import shutil
import signal

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.operations import build_supply
from support.upgrades import upgrade_nodes, use_release_0_4

use_release_0_4()
fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = archive.create_board()
tablet.sync_with(archive, join=[board])
fleet.run_command("revoke", "tablet", "--yes", "--data-dir", archive.directory)
upgrade_nodes(archive, signal_number=signal.SIGKILL)
archive.kill()
if not IS_CONTROL:
    shutil.rmtree(archive.directory + "/store")
archive.start().commit_operations(build_supply(board))
with contextlib.suppress(ApiError):
    tablet.sync_with(archive)
check_condition(
    find_active_count(tablet, board) is None, "the revoked tablet has read an item from after its revocation"
)
