"""Expected: a tablet that has received a revocation on a full disk refuses that device after a restart (O5).
An earlier fix: the tablet keeps a revocation that it cannot store only in memory.
"""

import contextlib

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import add_holder
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=32)
tablet, board = volume.node, volume.node.create_board()
tablet.commit_operations(build_supply(board, count=0))
mate, revoked = (add_holder(fleet, name, tablet, board) for name in ("mate", "revoked"))
fleet.run_command("revoke", "revoked", "--yes", "--data-dir", mate.directory)
volume.fill_space()
tablet.commit_operations(build_draw(board, 1), build_large_task(board, "task", 20_000))
assert tablet.get_status()["disk"]["is_full"], "the write has not released the reserve"
for _ in range(3):  # Each refused write frees what the node can still release.
    with contextlib.suppress(ApiError):
        tablet.commit_operations(build_large_task(board, "large", 200_000) | {"op": "set", "item": "task"})
    volume.fill_space()
mate.sync_with(tablet)
if not IS_CONTROL:
    tablet.kill()
    tablet.start()
with contextlib.suppress(ApiError):
    revoked.sync_with(tablet)
counts = [read_count(node, board) for node in (mate, revoked)]
check_condition(counts == [-1, 0], f"the mate and the revoked device show {counts}, expected [-1, 0]")
