"""Expected: adding a second archive, which fills from the first, makes no tablet download other boards' history on an
uplink ahead of its neighbors' boards (R13, R16, R20, B2). An earlier fix: the new archive asks one visitor for the
whole history. The request spreads, and every tablet that has it downloads that history from the first archive in all
windows, although the second archive has long been complete.
"""

import contextlib
import time

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet, Proxy
from support.meetings import complete_meeting, sync_in_window
from support.operations import build_create, build_large_task

WINDOW_BYTES, WINDOW_COUNT = 200_000, 20

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
office, tablet, neighbor, visitor = (fleet.add_node(name) for name in ("office", "tablet", "neighbor", "visitor"))
history, board = office.create_board("history"), office.create_board("crew")
for index in range(800):
    office.commit_operations(build_large_task(history, f"task-{index}", 10_000))
complete_meeting(office, archive)
for node in (tablet, visitor):
    node.create_board(node.name)
complete_meeting(neighbor, archive, join=[board], relay=False)
complete_meeting(tablet, neighbor)
complete_meeting(tablet, archive, metered=True)

# The second archive has a live session with the first, which is still sending the history.
with contextlib.closing(Proxy(archive, bytes_per_s=200_000)) as proxy:
    second = fleet.add_node("second", "--peer", f"127.0.0.1:{proxy.listen_port}", is_archive=True)
    time.sleep(2)
    if not IS_CONTROL:
        sync_in_window(visitor, second, 20_000)
complete_meeting(second, archive)
assert len(second.read_items(history)) == 800
if IS_CONTROL:
    sync_in_window(visitor, second, 20_000)
complete_meeting(visitor, tablet)

office.commit_operations(build_create(board, "evacuate"))
complete_meeting(office, archive)
received_bytes = 0
for window_index in range(WINDOW_COUNT):
    set_clocks(fleet, window_index * 3_600)
    received_bytes += sync_in_window(tablet, archive, WINDOW_BYTES)["bytes_received"]
    complete_meeting(tablet, neighbor)
    complete_meeting(second, archive)
items = neighbor.read_items(board)
fleet.close()
summary = f"in {WINDOW_COUNT} windows the tablet received {received_bytes} B, and the neighbor shows {sorted(items)}"
print(summary)
check_condition("evacuate" in items, summary)
