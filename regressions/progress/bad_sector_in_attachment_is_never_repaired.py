"""Expected: a device fetches an attachment again whose file has a bad sector.
A faulty build treats only a wrong checksum as damage. After a read error, each read fails with `storage_failed`.
"""

import os
import random
from pathlib import Path
from unittest import mock

from support.attachments import add_attachment, read_attachment
from support.bad_sectors import SOURCE
from support.case import IS_CONTROL, check_condition
from support.faults import build_library
from support.fleet import Fleet
from support.meetings import complete_meeting

CONTENT = random.Random(1).randbytes(200_000)
BAD_OFFSET = 100_000
# The store of attachments writes with `write`.
WRITE_SOURCE = """
ssize_t write(int descriptor, const void *buffer, size_t length) {
    is_overwritten |= has_bad_sector(descriptor, -1, length);
    return syscall(SYS_write, descriptor, buffer, length);
}
"""


def find_content(node, path):
    try:
        return read_attachment(node, path)
    except AssertionError as error:
        return str(error)


fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
path = add_attachment(tablet, CONTENT)
complete_meeting(tablet, archive)
tablet.kill()
(file_path,) = Path(tablet.directory, "attachments").iterdir()
if IS_CONTROL:
    with file_path.open("r+b") as file:
        file.seek(BAD_OFFSET)
        file.write(bytes(512))
    tablet.start()
else:
    os.link(file_path, tablet.directory + ".link")  # Keeps the inode number from being reused.
    source_path = Path(fleet.directory, "bad_attachment_sector.c")
    source_path.write_text(SOURCE + WRITE_SOURCE)
    fault = {"BAD_INODE": str(file_path.stat().st_ino), "BAD_OFFSET": str(BAD_OFFSET)}
    with mock.patch.dict(os.environ, fault, LD_PRELOAD=build_library(source_path)):
        tablet.start()
for _ in range(3):
    find_content(tablet, path)
    complete_meeting(tablet, archive)
result = find_content(tablet, path)
check_condition(result == CONTENT, f"after three meetings with the archive, the read gives {str(result)[:200]}")
