"""Expected: an archive that lacks the space for a rebuild drops nothing: once space is added and it is restarted, it
shows every transaction that was readable (S11, S18, O16).
0.4.0: it abandons the salvage at the first full write, ends the rebuild and never resumes it. All of the tablet's
archived transactions are then only in `quarantine/`, which the manual says can be deleted at any time.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import sqlite3
import time
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create
from support.volumes import fill_disk, mount_small_disk

TRANSACTION_COUNT, TIMEOUT_AFTER_RESTART_S = 200, 15


def count_items(node):
    return sum(len(content["items"]) for content in node.read_snapshot()["boards"].values())


fleet, generator = Fleet(), random.Random(1)
disk = fleet.directory + "/disk"
mount_small_disk(disk, 200 << 20)
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = tablet.create_board()
for index in range(TRANSACTION_COUNT):
    transaction = tablet.commit_operations(
        build_create(board, f"t{index}", {"note": generator.randbytes(10_000).hex()})
    )
complete_meeting(tablet, archive)
assert tablet.get_transaction_state(transaction) == "archived"
tablet.kill()
archive.kill(signal.SIGTERM)

# Damages one row of the derived state. Every log entry stays intact.
with contextlib.closing(sqlite3.connect(archive.directory + "/store/store.db")) as database, database:
    database.execute("UPDATE pairs SET checksum = 0 WHERE rowid = (SELECT min(rowid) FROM pairs)")
os.symlink(shutil.move(archive.directory, disk), archive.directory)
fill_disk(disk, (100 if IS_CONTROL else 3) << 20)
with contextlib.suppress(json.JSONDecodeError):  # The start may be refused until there is space.
    archive.start()
    time.sleep(1)
archive.kill(signal.SIGTERM)

os.remove(disk + "/filler")
archive.start()
deadline = time.monotonic() + TIMEOUT_AFTER_RESTART_S
while (item_count := count_items(archive)) < TRANSACTION_COUNT and time.monotonic() < deadline:
    time.sleep(0.5)
print(Path(archive.directory + ".log").read_text())
check_condition(
    item_count == TRANSACTION_COUNT,
    f"with space added, the archive shows {item_count} of {TRANSACTION_COUNT} archived items, "
    "and missing_count is "
    f"{archive.get_status()['missing_count']}",
)
