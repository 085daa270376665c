"""Expected: a tablet with a damaged store and a full disk frees its reserve and relay data, starts and accepts writes
(S11, S16, B6).
0.4.0: the rebuild moves the reserve and the relay data aside and never frees them, so every start fails.
"""

import signal
from pathlib import Path

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path
from support.fleet import ApiError, Fleet
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=64)
tablet, other = volume.node, fleet.add_node("other")
board, other_board = tablet.create_board(), other.create_board()
tablet.commit_operations(build_supply(board))
for index in range(50):
    other.commit_operations(build_large_task(other_board, f"t{index}", 200_000))
tablet.sync_with(other)
assert tablet.get_status()["relay_bytes"] > 9_000_000
tablet.kill(signal.SIGTERM)
if not IS_CONTROL:
    flip_byte(get_database_path(tablet), 0)
volume.fill_space()
for _ in range(3):
    try:
        tablet.start()
        break
    except ValueError:
        tablet.kill()
check_condition(tablet.process, "3 starts failed: " + Path(tablet.directory + ".log").read_text().splitlines()[-1])
try:
    tablet.commit_operations(build_draw(board, 1))
except ApiError as error:
    check_condition(False, f"a draw fails with {error}")
count = find_count(tablet, board, "hose")
check_condition(count == 39, f"expected the count 39, got {count}")
