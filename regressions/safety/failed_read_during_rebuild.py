"""Expected: one failed read changes nothing, so a rebuild still salvages every intact entry (S13, S12).
0.4.0: if one read fails while the damaged store is opened, the rebuild salvages nothing and succeeds. The archive is
empty.
"""

import errno
import shutil
import signal

from support.api import find_items
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.disk import READ, Disk
from support.fleet import Fleet
from support.operations import build_large_task

ITEM_COUNT, MAX_READ_COUNT = 20, 400

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
board = author.create_board()
for index in range(ITEM_COUNT):
    author.commit_operations(build_large_task(board, f"t{index}", 2_000))
author.sync_with(archive)
author.kill()
archive.kill(signal.SIGTERM)
damage_state_row(archive)
damaged_directory, disk = shutil.copytree(archive.directory, archive.directory + ".damaged"), Disk(archive)
losses = {}
for read_index in range(MAX_READ_COUNT):
    shutil.rmtree(archive.directory)
    shutil.copytree(damaged_directory, archive.directory)
    disk.set_fault(READ, errno.EIO, skip_count=read_index, failure_count=0 if IS_CONTROL else 1)
    disk.start_node()
    injected_count = disk.clear_fault()
    archive.kill()
    archive.start().send_request("POST", "/v1/compact")  # Returns after the log has been applied.
    items = find_items(archive, board)
    archive.kill()
    if isinstance(items, str) or len(items) != ITEM_COUNT:
        losses[read_index] = items if isinstance(items, str) else len(items)
    if not injected_count:
        break
check_condition(not losses, f"expected {ITEM_COUNT} items; by the index of the one failed read, got {losses}")
