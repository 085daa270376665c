"""Expected: once a node has started after a power loss, one damaged file loses no acknowledged transaction (S12, S10,
L2).
0.4.0: that start completes the mirror but leaves `commit-count` stale until the next commit. Later damage to the
write-ahead log goes undetected, and the transactions in the mirror are never restored.
"""

import time

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import count_log_frames, damage_log_frame
from support.disk import Disk
from support.fleet import Fleet
from support.operations import build_add, build_supply

# The first maintenance runs 5 s after a start.
MAINTENANCE_DELAY_S = 6

tablet = Fleet().add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board, "hose", 40))
time.sleep(MAINTENANCE_DELAY_S)
tablet.kill()
disk = Disk(tablet, records_syncs=True)
disk.start_node()
frame_index = count_log_frames(tablet)
for _ in range(5):
    tablet.commit_operations(build_add(board, "hose", -1))
if IS_CONTROL:
    tablet.kill()
else:
    disk.simulate_power_loss()
assert find_count(tablet.start(), board, "hose") == 35
time.sleep(MAINTENANCE_DELAY_S)
tablet.kill()
if frame_index < count_log_frames(tablet):
    damage_log_frame(tablet, frame_index)
tablet.start().send_request("POST", "/v1/compact")  # Returns after the log has been applied.
count, damage_count = find_count(tablet, board, "hose"), tablet.get_status()["totals"]["damage_count"]
check_condition(count == 35, f"expected the count 35, got {count}; damage_count is {damage_count}")
