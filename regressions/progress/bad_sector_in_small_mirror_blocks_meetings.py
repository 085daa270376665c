"""Expected: a damaged mirror is written again from the database, and an author reissues a written-off draw (S11, O10).
Without the fix: with a bad sector in a mirror of one page, each meeting that brings the author that write-off fails.
"""

import os
import signal
from pathlib import Path
from unittest import mock

from support.api import find_count
from support.bad_sectors import SOURCE
from support.case import IS_CONTROL, check_condition
from support.faults import build_library
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
board, other_board = author.create_board(), author.create_board()
author.commit_operations(build_supply(board), build_supply(other_board))
author.sync_with(archive)
holder, backup = add_holder(fleet, "holder", archive, board), archive.create_backup()
lost_id = author.commit_operations(build_draw(board, 10), build_draw(other_board, 1))
author.sync_with(archive)
holder.sync_with(archive, relay=False)
archive.restore_backup(backup)
holder.sync_with(archive, relay=False)
fleet.request_write_off(lost_id, archive)
author.kill(signal.SIGTERM)
source_path, mirror_path = Path(fleet.directory, "bad_sector.c"), Path(author.directory, "mirror")
source_path.write_text(SOURCE)
os.link(mirror_path, author.directory + ".link")  # Keeps the inode number from being reused.
fault = {"BAD_INODE": "0" if IS_CONTROL else str(mirror_path.stat().st_ino), "BAD_OFFSET": "0"}
with mock.patch.dict(os.environ, fault, LD_PRELOAD=build_library(source_path)):
    author.start()
errors = [author.sync_with(archive).get("error") for _ in range(5)]
count = find_count(archive, board, "hose")
check_condition(count == 30, f"the archive shows {count}, expected 30; the fifth meeting ended with {errors[-1]}")
