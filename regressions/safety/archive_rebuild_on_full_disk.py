"""Expected: a full disk makes an archive drop nothing, so once it has space it shows every readable transaction (S18,
S12).
0.4.0: a rebuild that fills the disk discards the remaining intact entries, and never reads the damaged store again.
"""

import contextlib
import signal

from support.api import find_items
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet
from support.operations import build_large_task
from support.volumes import Volume

ITEM_COUNT = 200

fleet = Fleet()
volume = Volume(fleet, "archive", size_mib=64, is_archive=True)
archive, author = volume.node, fleet.add_node("author")
board = author.create_board()
ids = [author.commit_operations(build_large_task(board, f"t{index}", 20_000)) for index in range(ITEM_COUNT)]
author.sync_with(archive)
assert author.get_transaction_state(ids[-1]) == "archived"
author.kill()
archive.kill(signal.SIGTERM)
damage_state_row(archive)
if not IS_CONTROL:
    volume.fill_space(free_bytes=ITEM_COUNT * 10_000)  # Half the size of the entries.
with contextlib.suppress(ValueError):  # The start may fail for lack of space.
    archive.start()
archive.kill(signal.SIGTERM)
if not IS_CONTROL:
    volume.free_space()
archive.start()
archive.send_request("POST", "/v1/compact")  # Returns after the log has been applied.
items = find_items(archive, board)
result = items if isinstance(items, str) else len(items)
check_condition(result == ITEM_COUNT, f"expected {ITEM_COUNT} items on the archive, got {result}")
