"""Expected: a tablet rebuilds a damaged store without an operator (S11).
Once: with a lasting bad sector in a short mirror, it does not start. The control has a long mirror.
"""

import os
import signal
from pathlib import Path
from unittest import mock

from support.api import find_count
from support.bad_sectors import SOURCE
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.faults import build_library
from support.fleet import Fleet
from support.operations import build_draw, build_large_task, build_supply

fleet = Fleet()
tablet = fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
tablet.commit_operations(build_draw(board, 10), build_large_task(board, "task", 60_000 if IS_CONTROL else 100))
tablet.kill(signal.SIGTERM)
damage_state_row(tablet)
source_path, mirror_path = Path(fleet.directory, "bad_sector.c"), Path(tablet.directory, "mirror")
source_path.write_text(SOURCE)
os.link(mirror_path, tablet.directory + ".link")
fault, count = {"BAD_INODE": str(mirror_path.stat().st_ino), "BAD_OFFSET": "0"}, None
with mock.patch.dict(os.environ, fault, LD_PRELOAD=build_library(source_path)):
    for _ in range(4):
        try:
            count = find_count(tablet.start(), board, "hose")
            break
        except ValueError:
            tablet.kill()
check_condition(count == 30, f"the count is {count}, expected 30: {Path(tablet.directory + '.log').read_text()[-200:]}")
