"""Expected: one crew's bulk does not delay another crew's edit on a gateway's uplink (N13), also while both crews are
connected to the gateway. The control disconnects the crew with the bulk.
Without the fix: the gateway takes both for one isolated crew, and uploads all entries in stamp order.
"""

import contextlib
import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_large_task
from support.proxies import SatelliteProxy

WINDOW_BYTES = 150_000

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
inventory, tasks = archive.create_board("Inventory"), archive.create_board("Tasks")
clerk, crew = add_holder(fleet, "clerk", archive, inventory), add_holder(fleet, "crew", archive, tasks)
gateway = fleet.add_node("gateway")
for node, peer in [(gateway, archive), (clerk, gateway), (crew, gateway), (gateway, archive)]:
    complete_meeting(node, peer)

for index in range(300):
    clerk.commit_operations(build_large_task(inventory, f"row-{index}", 2_700))
time.sleep(1.1)
crew.commit_operations(build_create(tasks, "medevac", {"status": "requested"}))
for node in (clerk, crew):
    complete_meeting(node, gateway, local=True)
for node in [crew] if IS_CONTROL else [clerk, crew]:
    node.sync_with(gateway, live=True, local=True)
time.sleep(1)

with contextlib.closing(SatelliteProxy(archive, WINDOW_BYTES)) as proxy:
    gateway.sync_with(proxy, metered=True)
check_condition(
    "medevac" in archive.read_items(tasks),
    f"a window of {WINDOW_BYTES} bytes brought {len(archive.read_items(inventory))} rows without the other edit",
)
