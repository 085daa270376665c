"""Expected: an interrupted response continues from any peer, and a frame above 24 KiB needs no unbroken window (R4).
0.4.0: a large entry is compressed in one part per thread. An archive has more threads than a tablet, so their frames
have different hashes, and a device that meets them in turn starts again each time.
"""

import os
import signal

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy
from support.operations import build_random_text

WINDOW_BYTES, WINDOW_COUNT = 300_000, 20
assert len(os.sched_getaffinity(0)) >= 4, "the case needs 4 cores"

fleet = Fleet()
archive = fleet.add_node("hq", is_archive=True)
author, tablet = fleet.add_node("author"), fleet.add_node("tablet")
board = author.create_board()
author.commit_operations({"op": "create", "board": board, "item": "first"})
# A device that starts without boards has an archive's thread count, so the control omits this restart.
if not IS_CONTROL:
    author.kill(signal.SIGTERM)
    author.start()
author.sync_with(archive)
assert tablet.sync_with(archive, join=[board])["complete"]
author.commit_operations(
    *[
        {
            "op": "create",
            "board": board,
            "item": f"photo-{index}",
            "fields": {"image": build_random_text(250_000, index)},
        }
        for index in range(4)
    ]
)
for _ in range(2):
    assert author.sync_with(archive)["complete"]

byte_count = 0
for window_index in range(WINDOW_COUNT):
    proxy = Proxy([archive, author][window_index % 2], cut_after_bytes=WINDOW_BYTES)
    byte_count += tablet.sync_with(proxy, relay=False)["bytes_received"]
    if "photo-0" in tablet.read_items(board):
        break
print(window_index + 1, "windows,", byte_count, "B")
check_condition(
    "photo-0" in tablet.read_items(board),
    f"after {WINDOW_COUNT} windows with {byte_count} B the tablet lacks a transaction of 1 MB",
)
