"""Expected: failed reads of the mirror change nothing, so it still restores damaged log entries (S12, S13)."""

import contextlib
import os
import signal
from pathlib import Path
from unittest import mock

from support.api import ApiError, find_count
from support.bad_sectors import SOURCE
from support.case import IS_CONTROL, check_condition
from support.damage import get_database_path
from support.faults import build_library
from support.fleet import Fleet
from support.meetings import sync_through
from support.operations import build_create, build_draw, build_set, build_supply

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
tablet.sync_with(archive)
tablet.commit_operations(build_draw(board, 10), build_create(board, "task", {"note": "qzjxkvwp"}))
# Only the log then has the first note.
tablet.commit_operations(build_set(board, "task", note="second"))
tablet.kill(signal.SIGTERM)
content = get_database_path(tablet).read_bytes()
assert b"qzjxkvwp" in content, "the database lacks the first note"
get_database_path(tablet).write_bytes(content.replace(b"qzjxkvwp", b"00000000"))
source_path, mirror_path = Path(fleet.directory, "outage.c"), Path(tablet.directory, "mirror")
# Every read of the inode fails, during one run only.
source_path.write_text(SOURCE.replace("offset <= bad_offset && bad_offset < offset + length", "1"))
os.link(mirror_path, tablet.directory + ".link")
fault = {"BAD_INODE": "0" if IS_CONTROL else str(mirror_path.stat().st_ino), "BAD_OFFSET": "0"}
with (
    mock.patch.dict(os.environ, fault, LD_PRELOAD=build_library(source_path)),
    contextlib.suppress(ValueError, ApiError),
):
    tablet.start().sync_with(archive)
tablet.kill()
sync_through(archive, tablet.start(), round_count=4, must_complete=False)
count = find_count(archive, board, "hose")
check_condition(count == 30, f"the archive shows {count}, expected 30")
