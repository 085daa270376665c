"""Expected: no frame needs one unbroken window, so a join of a board with a large item ends in short windows (R4, B11).
Without the fix: the frame starts again if, between each two windows, the item is edited and its sender restarts.
"""

import base64
import random

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_in_window

WINDOW_BYTES, WINDOW_COUNT = 60_000, 30

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher = fleet.add_node("dispatcher")
joiner = fleet.add_node("joiner")
board = dispatcher.create_board()
item = {"board": board, "item": "cache"}
manifest = base64.b64encode(random.Random(1).randbytes(100_000)).decode()
dispatcher.commit_operations({"op": "create", **item, "fields": {"manifest": manifest}, "counters": {"count": 100}})
joiner.change_replica_set(join=[board])
for _ in range(WINDOW_COUNT):
    if not IS_CONTROL:
        dispatcher.commit_operations({"op": "add", **item, "counter": "count", "delta": -1})
    dispatcher.sync_with(archive)
    archive.kill()
    archive.start()
    sync_in_window(joiner, archive, WINDOW_BYTES)
is_active = board in joiner.read_snapshot()["boards"]
fleet.close()
check_condition(is_active, f"a board of 100 kB is still joining after {WINDOW_COUNT} windows of {WINDOW_BYTES} B")
