"""Expected: one damaged file loses no acknowledged transaction, also before the first start after a power loss (S12,
B1).
0.4.0: neither the mirror nor `commit-count` is synced, so the draws are gone, and damage to the log is not even
noticed.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_log_frame, get_database_path
from support.disk import Disk
from support.fleet import Fleet
from support.operations import build_add, build_supply

fleet, counts = Fleet(), {}
for name in ("log", "database"):
    tablet = fleet.add_node(name)
    board = tablet.create_board()
    tablet.commit_operations(build_supply(board, "hose", 40))
    tablet.kill(signal.SIGTERM)
    disk = Disk(tablet, records_syncs=True)
    disk.start_node()
    for _ in range(5):
        tablet.commit_operations(build_add(board, "hose", -1))
    if IS_CONTROL:
        tablet.kill()
    else:
        disk.simulate_power_loss()
    if name == "log":
        damage_log_frame(tablet, 0)
    else:
        get_database_path(tablet).unlink()
    counts[name] = find_count(tablet.start(), board, "hose")
check_condition(set(counts.values()) == {35}, f"expected the count 35; by the damaged file, got {counts}")
