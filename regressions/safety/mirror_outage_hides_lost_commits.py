"""Expected: failed reads of the mirror lose nothing, also if only the mirror knows of the lost commits (S10, S12).
0.5.0: after a power loss `commit-count` is outdated. A start that cannot read the mirror misses the damage of the
write-ahead log, and replaces the mirror.
"""

import contextlib
import os
import signal
from pathlib import Path
from unittest import mock

from support.api import find_count
from support.bad_sectors import SOURCE
from support.case import IS_CONTROL, check_condition
from support.damage import damage_log_frame
from support.disk import Disk
from support.faults import build_library
from support.fleet import Fleet
from support.operations import build_draw, build_supply

fleet = Fleet()
tablet = fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
tablet.kill(signal.SIGTERM)
disk = Disk(tablet, records_syncs=True)
disk.start_node()
for _ in range(10):
    tablet.commit_operations(build_draw(board, 1))
disk.simulate_power_loss()
damage_log_frame(tablet, 0)
source_path, mirror_path = Path(fleet.directory, "outage.c"), Path(tablet.directory, "mirror")
# Every read of the inode fails, during one run only.
source_path.write_text(SOURCE.replace("offset <= bad_offset && bad_offset < offset + length", "1"))
os.link(mirror_path, tablet.directory + ".link")
fault, expected = {"BAD_INODE": "0" if IS_CONTROL else str(mirror_path.stat().st_ino), "BAD_OFFSET": "0"}, 30
with mock.patch.dict(os.environ, fault, LD_PRELOAD=build_library(source_path)), contextlib.suppress(ValueError):
    tablet.start().commit_operations(build_draw(board, 20))
    expected -= 20
tablet.kill()
count = find_count(tablet.start(), board, "hose")
check_condition(count == expected, f"the count is {count}, expected {expected}")
