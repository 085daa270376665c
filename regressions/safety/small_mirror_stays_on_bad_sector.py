"""Expected: a damaged mirror is written again, so that later damage to the database loses nothing (S12)."""

import os
import signal
from pathlib import Path
from unittest import mock

from support.api import find_count
from support.bad_sectors import SOURCE
from support.case import IS_CONTROL, check_condition
from support.damage import get_database_path
from support.faults import build_library
from support.fleet import Fleet
from support.meetings import sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
tablet = fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
tablet.kill(signal.SIGTERM)
source_path, mirror_path = Path(fleet.directory, "bad_sector.c"), Path(tablet.directory, "mirror")
source_path.write_text(SOURCE)
os.link(mirror_path, tablet.directory + ".link")  # Keeps the inode number from being reused.
fault = {"BAD_INODE": "0" if IS_CONTROL else str(mirror_path.stat().st_ino), "BAD_OFFSET": "0"}
with mock.patch.dict(os.environ, fault, LD_PRELOAD=build_library(source_path)):
    tablet.start().send_request("POST", "/v1/compact")
    tablet.commit_operations(build_draw(board, 3))
    tablet.kill(signal.SIGTERM)
    get_database_path(tablet).unlink()
    tablet.start()
archive = fleet.add_node("archive", is_archive=True)
sync_through(archive, tablet)
count = find_count(archive, board, "hose")
check_condition(count == 37, f"the archive reads {count}, expected 37; the tablet {find_count(tablet, board, 'hose')}")
