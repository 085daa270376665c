"""Expected: a tablet that is upgraded with 1 MiB free and 5 MB of droppable relay data accepts a small local write, as
0.3.0 and an already converted store do with the same free space (B6, S16, O12). A refused start that leaves the
directory writable by the previous release also passes.
0.4.0: it starts, but each flush must first rewrite all boards in one transaction. So every write, `compact`, leave and
download fails with `storage_full`, and the relay data is never dropped.
"""

import json
import os
import random
import shutil
import signal
import time

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting
from support.operations import build_create, build_set
from support.upgrades import use_binary_under_test, use_previous_release
from support.volumes import fill_disk, mount_small_disk

BOARD_COUNT, ITEMS_PER_BOARD, FREE_BYTES, WRITE_COUNT = 20, 2000, 1 << 20, 5

use_previous_release()
fleet, generator = Fleet(), random.Random(1)
disk = fleet.directory + "/disk"
mount_small_disk(disk, 100 << 20)
archive = fleet.add_node("archive", is_archive=True)
author = fleet.add_node("author")
tablet = fleet.add_node("tablet")
boards, other_board = [author.create_board() for _ in range(BOARD_COUNT)], author.create_board()
for board in boards:
    author.commit_operations(
        *[build_create(board, f"t{index}", {"note": generator.randbytes(60).hex()}) for index in range(ITEMS_PER_BOARD)]
    )
complete_meeting(author, archive)
tablet.change_replica_set(join=boards)
complete_meeting(tablet, archive)
for index in range(50):
    author.commit_operations(build_create(other_board, f"t{index}", {"note": generator.randbytes(50_000).hex()}))
for node in (author, tablet, tablet):
    complete_meeting(node, archive)
assert tablet.get_status()["relay_bytes"] >= 5_000_000, tablet.get_status()
tablet.kill(signal.SIGTERM)

use_binary_under_test()
if IS_CONTROL:
    tablet.start().commit_operations(build_set(boards[0], "t0", status="converted"))
    tablet.kill(signal.SIGTERM)
os.symlink(shutil.move(tablet.directory, disk), tablet.directory)
fill_disk(disk, FREE_BYTES)
try:
    tablet.start()
except json.JSONDecodeError:
    print("the start was refused, so the previous release continues")
    tablet.kill()
    use_previous_release()
    tablet.start()
errors = []
for index in range(WRITE_COUNT):
    try:
        tablet.commit_operations(build_set(boards[0], "t0", status=index))
    except ApiError as error:
        errors.append(error.code)
        time.sleep(1.5)
check_condition(
    not errors,
    f"{len(errors)} of {WRITE_COUNT} writes of one field failed with {set(errors)}, and relay_bytes is still "
    f"{tablet.get_status()['relay_bytes']}",
)
