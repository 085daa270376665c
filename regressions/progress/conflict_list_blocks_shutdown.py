"""Expected: closing a connection cancels its request, and SIGTERM stops the node (A20, C2).
0.4.0: `GET /v1/conflicts?include_causes=true`, which `ridgesync conflicts` sends, parses the transactions of the lost
moves again for each conflict. After bulk moves that takes many minutes, continues without its client, and keeps the
process from exiting.
"""

import signal
import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.testbed import wait_until

BATCH_COUNT, BATCH_LENGTH = 5, 10_000
STOP_TIMEOUT_S = 90  # The default of systemd, which then sends SIGKILL.

fleet = Fleet()
archive = fleet.add_node("hq", is_archive=True)
first, second = fleet.add_node("first"), fleet.add_node("second")
source, *destinations = [first.create_board(name) for name in ("source", "north", "south")]
batches = [[f"t{batch}-{index}" for index in range(BATCH_LENGTH)] for batch in range(BATCH_COUNT)]
for batch in batches:
    first.commit_operations(*[{"op": "create", "board": source, "item": task} for task in batch])
second.sync_with(first, join=[source, *destinations])
for tablet, destination in zip((first, second), destinations, strict=False):
    for batch in batches:
        tablet.commit_operations(*[{"op": "move", "board": source, "item": task, "to": destination} for task in batch])
for tablet in (first, second):
    assert tablet.sync_with(archive)["complete"]

try:
    archive.send_request("GET", f"/v1/conflicts?include_causes={str(not IS_CONTROL).lower()}", timeout_s=5)
except TimeoutError:
    print("no response within 5 s; the connection is closed")
time.sleep(1)
archive.process.send_signal(signal.SIGTERM)
duration_s = wait_until(lambda: archive.process.poll() is not None, STOP_TIMEOUT_S, interval_s=0.2)
print("exited after", duration_s, "s")
check_condition(
    duration_s is not None,
    f"the archive still runs {STOP_TIMEOUT_S} s after SIGTERM, with no client connected",
)
