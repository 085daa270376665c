"""Expected: no frame needs one unbroken window, so a catch-up with a large item ends after enough short ones (R4, R5,
B2).
0.4.0: a state transfer codes that item with a model that later edits change, so its chunks never resume.
"""

import base64
import random

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_in_window

WINDOW_BYTES, WINDOW_COUNT, OFFLINE_PERIOD_COUNT = 60_000, 40, 24

generator, fleet = random.Random(1), Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
# The control downloads the same transactions in the same windows, as steps.
tablet = fleet.add_node("tablet", *(["--no-coalescing"] * IS_CONTROL))
board = dispatcher.create_board()
tasks = [{"board": board, "item": f"task-{index}"} for index in range(20)]
dispatcher.commit_operations(*({"op": "create", **task, "fields": {"status": "open"}} for task in tasks))
dispatcher.sync_with(archive)
tablet.change_replica_set(join=[board])
tablet.sync_with(archive, metered=True)


def upload_edits(period_index):
    """The 200 edits of one period of two hours."""
    statuses = [f"Crew {index} is holding the line on the north ridge, and waits for water" for index in range(9)]
    for offset_s in range(period_index * 7_200, (period_index + 1) * 7_200, 900):
        for node in fleet.nodes:
            node.send_request("PUT", "/v1/clock", {"offset_s": offset_s})
        edits = [
            {"op": "set", **generator.choice(tasks), "fields": {"status": generator.choice(statuses)}}
            for _ in range(25)
        ]
        commit_each(dispatcher, edits)
    assert dispatcher.sync_with(archive)["complete"]


perimeter = base64.b64encode(generator.randbytes(100_000)).decode()
dispatcher.commit_operations({"op": "create", "board": board, "item": "map", "fields": {"perimeter": perimeter}})
for period_index in range(OFFLINE_PERIOD_COUNT):
    upload_edits(period_index)

received_bytes = 0
for window_index in range(WINDOW_COUNT):
    received_bytes += sync_in_window(tablet, archive, WINDOW_BYTES)["bytes_received"]
    items = tablet.read_items(board)
    if "map" in items:
        break
    upload_edits(OFFLINE_PERIOD_COUNT + window_index)
fleet.close()
summary = f"{window_index + 1} windows of {WINDOW_BYTES} B brought {received_bytes} B"
print(summary)
check_condition("map" in items, f"the first transaction of a catch-up of about 110 kB is not shown: {summary}")
