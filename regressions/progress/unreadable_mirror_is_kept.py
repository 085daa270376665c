"""Expected: a damaged mirror is written again, so that later damage to the database loses nothing (S12).
Without the fix: a mirror with at least half of its pages on bad sectors is kept, and later damage prevents every
start.
"""

import contextlib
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
from support.operations import build_create, build_draw, build_random_text, build_supply

fleet = Fleet()
tablet = fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board), build_create(board, "photo", {"note": build_random_text(14_000, 1)}))
tablet.kill(signal.SIGTERM)
source_path, mirror_path = Path(fleet.directory, "bad_extent.c"), Path(tablet.directory, "mirror")
# Every read of the first 16 KiB of the inode fails.
source_path.write_text(SOURCE.replace("offset <= bad_offset && bad_offset < offset + length", "offset < 16384"))
os.link(mirror_path, tablet.directory + ".link")
fault = {"BAD_INODE": "0" if IS_CONTROL else str(mirror_path.stat().st_ino), "BAD_OFFSET": "0"}
with mock.patch.dict(os.environ, fault, LD_PRELOAD=build_library(source_path)):
    tablet.start().send_request("POST", "/v1/compact")
    tablet.commit_operations(build_draw(board, 3))
    tablet.kill(signal.SIGTERM)
    damage_state_row(tablet)
    count = None
    for _ in range(3):
        with contextlib.suppress(ValueError):
            count = find_count(tablet.start(), board, "hose")
        tablet.kill()
check_condition(count == 37, f"count {count}: {Path(tablet.directory + '.log').read_text()[-200:]!r}")
