"""Expected: a damaged tablet on a full disk accepts writes again without an operator, if an archive has all that the
damaged store holds (S11, S16, B6).
Without the fix: a save point of its boards exceeds the reserve, so it builds the store in memory. It then keeps
`salvage/` for good, and refuses every write and every download.
"""

import signal
import time

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.damage import damage_state_row
from support.fleet import ApiError, Fleet
from support.meetings import complete_join
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=48)
tablet, archive = volume.node, fleet.add_node("archive", is_archive=True)
mate = fleet.add_node("mate")
board, relayed_board = mate.create_board(), mate.create_board("relayed")
mate.commit_operations(build_supply(board, "hose", 40))
for batch in range(20):
    mate.commit_operations(*(build_large_task(board, f"task-{batch}-{index}", 1_500) for index in range(100)))
    mate.commit_operations(build_large_task(relayed_board, f"task-{batch}", 200_000))
mate.sync_with(archive)
complete_join(tablet, archive, board)
tablet.kill(signal.SIGTERM)
volume.fill_space()
if not IS_CONTROL:
    damage_state_row(tablet)
archive.commit_operations(build_draw(board, 1))
for round_index in range(1, 4):
    tablet.kill(signal.SIGTERM)
    tablet.start().sync_with(archive)
    set_persistent_clocks(fleet, 3600 * round_index)
    time.sleep(2)
    tablet.sync_with(archive)
try:
    outcome = tablet.commit_operations(build_draw(board, 2))
except ApiError as error:
    outcome = error.code
count = find_count(tablet, board, "hose")
check_condition(count == 37, f"after 3 starts and 6 meetings a draw returns {outcome}; count {count}, expected 37")
