"""Expected: failed reads of the mirror change nothing, so it still restores the commits of a damaged write-ahead log
(S10, S12, S13).
"""

import contextlib
import os
from pathlib import Path
from unittest import mock

from support.api import find_count
from support.bad_sectors import SOURCE
from support.case import IS_CONTROL, check_condition
from support.damage import count_log_frames, damage_log_frame
from support.faults import build_library
from support.fleet import Fleet
from support.operations import build_draw, build_supply

fleet = Fleet()
tablet = fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
frame_index = count_log_frames(tablet)
for _ in range(10):
    tablet.commit_operations(build_draw(board, 1))
tablet.kill()
damage_log_frame(tablet, frame_index)
source_path, mirror_path = Path(fleet.directory, "outage.c"), Path(tablet.directory, "mirror")
# Every read of the inode fails, during one start only.
source_path.write_text(SOURCE.replace("offset <= bad_offset && bad_offset < offset + length", "1"))
os.link(mirror_path, tablet.directory + ".link")
fault = {"BAD_INODE": "0" if IS_CONTROL else str(mirror_path.stat().st_ino), "BAD_OFFSET": "0"}
with mock.patch.dict(os.environ, fault, LD_PRELOAD=build_library(source_path)), contextlib.suppress(ValueError):
    print("count during the outage:", find_count(tablet.start(), board, "hose"))
tablet.kill()
count = find_count(tablet.start(), board, "hose")
check_condition(count == 30, f"the count is {count}, expected 30")
