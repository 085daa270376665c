"""Expected: a damaged tablet without free space starts, shows its intact transactions and accepts a write (S11, S17,
B6).
0.4.0: the old store keeps its reserve and its space, so the new one does not fit.
"""

import contextlib
import signal

from support.api import find_items
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import ApiError, Fleet
from support.operations import build_large_task, build_supply
from support.volumes import Volume

ITEM_COUNT = 200

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=96)
tablet, mate = volume.node, fleet.add_node("mate")
board = tablet.create_board()
mate.sync_with(tablet, join=[board])
for index in range(ITEM_COUNT):
    fleet.nodes[index % 2].commit_operations(build_large_task(board, f"t{index}", 20_000))
tablet.sync_with(mate)
tablet.kill(signal.SIGTERM)
damage_state_row(tablet)
if not IS_CONTROL:
    volume.fill_space()
item_count = None
with contextlib.suppress(ValueError, ApiError):  # The start or the write has failed.
    tablet.start().commit_operations(build_supply(board))
    tablet.send_request("POST", "/v1/compact")  # Returns after the log has been applied.
    item_count = len(find_items(tablet, board))
check_condition(item_count == ITEM_COUNT + 1, f"expected {ITEM_COUNT + 1} items, got {item_count}")
