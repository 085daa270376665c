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
from support.operations import build_create, build_draw, build_random_text, build_supply

# A write of a part of the bad page fails, since the kernel must read that page first.
WRITE_SOURCE = """
ssize_t write(int descriptor, const void *buffer, size_t length) {
    off64_t offset = lseek64(descriptor, 0, SEEK_CUR);
    if (offset > 0 && offset % 4096 && has_bad_sector(descriptor, offset / 4096 * 4096, 4096)) return errno = EIO, -1;
    return syscall(SYS_write, descriptor, buffer, length);
}
"""

fleet = Fleet()
tablet = fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board), build_create(board, "photo", {"note": build_random_text(50_000, 1)}))
tablet.kill(signal.SIGTERM)
source_path, mirror_path = Path(fleet.directory, "bad_sector.c"), Path(tablet.directory, "mirror")
source_path.write_text(SOURCE + WRITE_SOURCE)
os.link(mirror_path, tablet.directory + ".link")  # Keeps the inode number from being reused.
fault = {
    "BAD_INODE": "0" if IS_CONTROL else str(mirror_path.stat().st_ino),
    "BAD_OFFSET": str(mirror_path.stat().st_size - 1),
}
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
