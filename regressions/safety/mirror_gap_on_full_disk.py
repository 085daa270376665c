"""Expected: one damaged file loses no acknowledged transaction, also if the disk was full at its commit (S12, B1).
0.4.0: a commit that fits in the existing write-ahead log is acknowledged although its mirror append fails. Neither is
the reserve released for it, nor does a stop complete the mirror, so damage to the database loses it.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import get_database_path
from support.fleet import Fleet
from support.operations import build_add, build_supply
from support.volumes import Volume

volume = Volume(Fleet(), "tablet", size_mib=32)
tablet = volume.node
board = tablet.create_board()
tablet.commit_operations(build_supply(board, "hose", 0))
# After the first checkpoint, commits reuse the write-ahead log and need no new space.
for _ in range(400):
    tablet.commit_operations(build_add(board, "hose", 1))
if not IS_CONTROL:
    volume.fill_space()
for _ in range(150):
    tablet.commit_operations(build_add(board, "hose", 1))
print(tablet.get_status()["disk"])
if not IS_CONTROL:
    volume.free_space()
for _ in range(50):
    tablet.commit_operations(build_add(board, "hose", 1))
tablet.kill(signal.SIGTERM)
get_database_path(tablet).unlink()
count = find_count(tablet.start(), board, "hose")
check_condition(count == 600, f"600 additions were acknowledged, and the count is {count}")
