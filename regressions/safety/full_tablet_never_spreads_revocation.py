"""Expected: a revocation spreads first in every meeting (O5).
Without the fix: a tablet that got it on a full disk refuses the revoked device, but tells no peer, also once it has
space.
"""

import contextlib
import time

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import sync_through
from support.operations import build_draw, build_supply
from support.volumes import Volume


def is_refused(node, peer):
    with contextlib.suppress(ApiError):
        return not node.sync_with(peer)["complete"]
    return True


fleet = Fleet()
volume = Volume(fleet, "leader", 24)
leader, archive = volume.node, fleet.add_node("archive", is_archive=True)
mate, lost = fleet.add_node("mate"), fleet.add_node("lost")
board = leader.create_board()
leader.commit_operations(build_supply(board))
sync_through(leader, archive, mate)
with contextlib.suppress(ApiError):
    for _ in range(0 if IS_CONTROL else 50):
        volume.fill_space()
        leader.commit_operations(build_draw(board, 1))
fleet.run_command("revoke", "lost", "--yes", "--data-dir", archive.directory)
leader.sync_with(archive)
if not IS_CONTROL:
    volume.free_space()
while leader.get_status()["disk"]["is_full"]:
    time.sleep(0.1)
sync_through(leader, mate)
assert is_refused(lost, leader), "the revocation has not reached the leader"
check_condition(
    is_refused(lost, mate), "after three complete meetings with the leader, its mate serves the revoked device"
)
