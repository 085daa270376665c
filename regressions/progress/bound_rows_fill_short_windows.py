"""Expected: an edit arrives in short windows while a fast clock edits many tasks of another board (B2, R4).
In the faulty build the rows of the stamp bounds take each window, also after the tablet has declined them.
In the control the clock is right.
"""

import contextlib

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S
from support.fleet import Fleet, Proxy
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_set

TASK_COUNT, BATCH_COUNT, EDIT_COUNT = 10_000, 5, 300
WINDOW_BYTES, WINDOW_COUNT = 19_000, 30

fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
board, inventory = archive.create_board("board"), depot.create_board("inventory")
tablet = add_holder(fleet, "tablet", archive, board)
depot.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else DAY_S})
for batch_index in range(BATCH_COUNT):
    indexes = range(batch_index, TASK_COUNT, BATCH_COUNT)
    depot.commit_operations(*(build_create(inventory, f"task-{index}", {"status": "open"}) for index in indexes))
archive.commit_operations(build_create(board, "order"))

for window_index in range(WINDOW_COUNT):
    indexes = range(window_index, TASK_COUNT, TASK_COUNT // EDIT_COUNT)
    depot.commit_operations(*(build_set(inventory, f"task-{index}", status=str(window_index)) for index in indexes))
    complete_meeting(depot, archive)
    with contextlib.closing(Proxy(archive, round_trip_s=0.1, cut_after_bytes=WINDOW_BYTES)) as proxy:
        report = tablet.sync_with(proxy, metered=True, relay=False)
    print("received bytes:", report["bytes_received"], "duration in ms:", report["duration_ms"])
    if is_shown := "order" in tablet.read_items(board):
        break
check_condition(is_shown, f"the tablet lacks one small edit after {WINDOW_COUNT} windows of {WINDOW_BYTES} bytes")
