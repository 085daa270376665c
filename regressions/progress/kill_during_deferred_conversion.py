"""Expected: a tablet of 0.3.0 whose conversion does not fit accepts small writes, and keeps them through kills and the
later conversion (B1, B6, O12).
0.4.0: every write fails with `storage_full`.
"""

import contextlib
import random
import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.operations import build_add, build_create, build_supply
from support.upgrades import use_binary_under_test, use_previous_release
from support.volumes import Volume

use_previous_release()
fleet, generator = Fleet(), random.Random(1)
volume = Volume(fleet, "tablet", size_mib=128)
tablet = volume.node
board = tablet.create_board()
for index in range(60):
    tablet.commit_operations(build_create(board, f"t{index}", {"note": generator.randbytes(50_000).hex()}))
tablet.kill(signal.SIGTERM)
if not IS_CONTROL:
    volume.fill_space(free_bytes=1 << 20)
tablet.start().commit_operations(build_supply(board, "hose", 0))
tablet.kill()
use_binary_under_test()
counts = []
for signal_number in (signal.SIGKILL, signal.SIGTERM, signal.SIGKILL, signal.SIGTERM, signal.SIGKILL):
    with contextlib.suppress(ApiError):
        tablet.start().commit_operations(build_add(board, "hose", 1))
    counts.append(find_count(tablet, board, "hose"))
    assert tablet.get_status()["totals"]["damage_count"] == 0
    if len(counts) == 3 and not IS_CONTROL:
        volume.free_space()
    tablet.kill(signal_number)
check_condition(counts == [1, 2, 3, 4, 5], f"expected one addition in each run, got the counts {counts}")
