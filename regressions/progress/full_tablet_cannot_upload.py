"""Expected: the saved edits of a tablet whose disk is full reach the peers that it meets (B2, S17).
0.4.0: each meeting ends at the first piece of bookkeeping that the tablet cannot store, before it has sent its edits.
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
mate = add_holder(fleet, "mate", tablet, board)
courier = fleet.add_node("courier")
volume.fill_space(free_bytes=1 << 20)
with contextlib.suppress(ApiError):
    for index in range(2000):
        tablet.commit_operations(build_draw(board, 1), build_large_task(board, f"t{index}", 4000))
with contextlib.suppress(ApiError):
    for _ in range(2000):
        tablet.commit_operations(build_draw(board, 1))
if IS_CONTROL:
    volume.free_space()
errors = set()
for node, peer in [(tablet, courier), (courier, tablet)] * 5:
    try:
        errors.add(node.sync_with(peer)["error"])
    except ApiError as error:
        errors.add(error.code)
mate.sync_with(courier)
counts = [read_count(node, board) for node in (tablet, mate)]
assert counts[0] < 0
check_condition(
    counts[0] == counts[1], f"after 10 meetings with the courier, tablet and mate show {counts}; errors: {errors}"
)
