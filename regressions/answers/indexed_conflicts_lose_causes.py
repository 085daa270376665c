"""Expected: on an archive, `include_causes` gives the transaction of every superseded move (I26, O16).
0.4.0: it does until the history index covers the moves, at most 30 s later. From then on only one conflict of each
index page has its cause, since one page cache is used for different item ids.
"""

import glob
import signal

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.testbed import wait_until

TASK_COUNT = 1 if IS_CONTROL else 5

fleet = Fleet()
archive = fleet.add_node("hq", is_archive=True)
first, second = fleet.add_node("first"), fleet.add_node("second")
source, *destinations = [first.create_board(name) for name in ("source", "north", "south")]
tasks = [f"task-{index}" for index in range(TASK_COUNT)]
first.commit_operations(*[{"op": "create", "board": source, "item": task} for task in tasks])
second.sync_with(first, join=[source, *destinations])
for tablet, destination in zip((first, second), destinations, strict=False):
    for task in tasks:
        tablet.commit_operations({"op": "move", "board": source, "item": task, "to": destination})
for tablet in (first, second):
    assert tablet.sync_with(archive)["complete"]


def list_items_without_cause():
    conflicts = archive.send_request("GET", "/v1/conflicts?include_causes=true")["conflicts"]
    assert {conflict["item"] for conflict in conflicts} == set(tasks), conflicts
    return [conflict["item"] for conflict in conflicts if not conflict.get("cause")]


print("without a cause before indexing:", list_items_without_cause())
# A start indexes the history at once. A running archive does so every 30 s.
archive.kill(signal.SIGTERM)
archive.start()
wait_until(lambda: glob.glob(archive.directory + "/history-index/*.segment"), 40, interval_s=0.2)
wait_until(list_items_without_cause, 2, interval_s=0.2)
items = list_items_without_cause()
check_condition(not items, f"{len(items)} of {TASK_COUNT} superseded moves have no cause on the archive: {items}")
