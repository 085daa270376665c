"""Expected: a state transfer advances through short meetings, and a frame above 24 KiB needs no unbroken window
(R4, R5, B2).
0.4.0: the frame of a large value depends on the sender's later entries. After each edit of the board between two
meetings its hash differs, so its chunks start again at byte 0, and the tablet never shows anything new.
"""

import concurrent.futures

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy
from support.operations import build_random_text

WINDOW_BYTES, WINDOW_COUNT = 100_000, 30

fleet = Fleet()
archive = fleet.add_node("hq", is_archive=True)
author, tablet = fleet.add_node("author"), fleet.add_node("tablet")
board = author.create_board()
author.commit_operations(
    *[{"op": "create", "board": board, "item": f"task-{index:02}", "fields": {"status": "open"}} for index in range(50)]
)
author.sync_with(archive)
assert tablet.sync_with(archive, join=[board])["complete"]


def set_status(task_index, status):
    author.commit_operations(
        {"op": "set", "board": board, "item": f"task-{task_index:02}", "fields": {"status": status}}
    )


with concurrent.futures.ThreadPoolExecutor(8) as pool:
    list(pool.map(lambda index: set_status(40 + index % 10, f"step {index}"), range(4_500)))
author.commit_operations({"op": "create", "board": board, "item": "map"})
for version in range(3):
    author.commit_operations(
        {"op": "set", "board": board, "item": "map", "fields": {"image": build_random_text(250_000, version)}}
    )
assert author.sync_with(archive)["complete"]

byte_count = 0
for window_index in range(WINDOW_COUNT):
    report = tablet.sync_with(Proxy(archive, cut_after_bytes=WINDOW_BYTES), metered=True, relay=False)
    byte_count += report["bytes_received"]
    if "map" in tablet.read_items(board):
        break
    if not IS_CONTROL:
        set_status(window_index, "done")
        assert author.sync_with(archive)["complete"]
print(
    window_index + 1,
    "windows,",
    byte_count,
    "B;",
    {k: v for k, v in archive.get_status()["totals"]["path_counts"].items() if v},
)
items = tablet.read_items(board)
check_condition(
    "map" in items,
    f"after {WINDOW_COUNT} windows with {byte_count} B the tablet lacks a value of 250,000 B, "
    f"and task-40 is {items['task-40']}",
)
