"""Expected: a stale tablet behind two relays becomes current through interrupted meetings (B2, R4).
The gateway has begun its snapshot of one board from the stale tablet, and finished it from a current relay.
"""

import contextlib

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet, Proxy
from support.meetings import add_holder, complete_meeting, sync_in_window
from support.operations import build_add, build_large_task, build_supply

ROUND_TRIP_COUNT = 20
LOCAL_WINDOW_BYTES, UPLINK_WINDOW_BYTES = (1 << 20, 1 << 20) if IS_CONTROL else (25_000, 14_000)
TASK_COUNTS = {"A": 27, "B": 16, "C": 29, "Z": 26}

fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
boards = {name: depot.create_board(name) for name in TASK_COUNTS}
for name, board in boards.items():
    tasks = (build_large_task(board, f"i{index}", 1_000) for index in range(TASK_COUNTS[name]))
    depot.commit_operations(build_supply(board), *tasks)
complete_meeting(depot, archive)
mate, tablet, gateway, courier = (
    add_holder(fleet, device_name, archive, *map(boards.get, names))
    for device_name, names in (("mate", "BC"), ("tablet", "ABC"), ("gateway", ""), ("courier", "Z"))
)
tablet.commit_operations(build_add(boards["A"], "hose", 1))
mate.commit_operations(build_add(boards["B"], "hose", 1))
depot.commit_operations(*(build_add(boards[name], "hose", 1_000) for name in "ABC"))
complete_meeting(depot, archive)
for node in (mate, gateway, courier):
    complete_meeting(node, archive, relay=False)
mate.change_replica_set(join=[fleet.add_node("away").create_board()])
archive.send_request("POST", "/v1/compact")

for round_index in range(ROUND_TRIP_COUNT):
    for node in (mate, tablet):
        with contextlib.closing(Proxy(gateway, cut_after_bytes=LOCAL_WINDOW_BYTES)) as proxy:
            node.sync_with(proxy)
    if (count := read_count(tablet, boards["A"])) == 1_041:
        break
    depot.commit_operations(build_add(boards["Z"], "hose", 1))
    complete_meeting(depot, archive)
    complete_meeting(gateway, courier)
    sync_in_window(courier, archive, UPLINK_WINDOW_BYTES)
    complete_meeting(gateway, courier)
    set_persistent_clocks(fleet, 600 * (round_index + 1))
fleet.close()
check_condition(count == 1_041, f"after {ROUND_TRIP_COUNT} round trips the tablet reads {count}, expected 1041")
