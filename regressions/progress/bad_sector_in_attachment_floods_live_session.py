"""Expected: a live session falls idle although the file of a requested attachment has a bad sector.
A faulty build withdraws the offer after the read error, and makes it again without end.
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
from support.testbed import wait_until

CONTENT = random.Random(1).randbytes(20_000)
BAD_OFFSET = 10_000
MAX_BYTE_COUNT = 100_000


def count_session_bytes(node):
    sessions = node.send_request("GET", "/v1/sessions")["sessions"]
    return sum(session["bytes_sent"] + session["bytes_received"] for session in sessions)


fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
path = add_attachment(archive, CONTENT)
archive.kill()
(file_path,) = Path(archive.directory, "attachments").iterdir()
if IS_CONTROL:
    with file_path.open("r+b") as file:
        file.seek(BAD_OFFSET)
        file.write(bytes(512))
    archive.start()
else:
    source_path = Path(fleet.directory, "bad_sector.c")
    source_path.write_text(SOURCE)
    fault = {"BAD_INODE": str(file_path.stat().st_ino), "BAD_OFFSET": str(BAD_OFFSET)}
    with mock.patch.dict(os.environ, fault, LD_PRELOAD=build_library(source_path)):
        archive.start()
assert read_attachment(tablet, path) is None
complete_meeting(tablet, archive, live=True)
elapsed_s = wait_until(lambda: count_session_bytes(tablet) > MAX_BYTE_COUNT, 10)
check_condition(
    elapsed_s is None,
    f"the session has carried {count_session_bytes(tablet)} bytes for an attachment of {len(CONTENT)}",
)
