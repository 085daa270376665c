"""Expected: a tablet gets a small edit on its active board, although a joined board does not fit its disk (B2, B10).
The faulty build imports the stored bundle again at the start of each meeting, which then ends with a full disk.
"""

import shutil

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create, build_large_task
from support.volumes import Volume

DISK_MIB, TASK_COUNT, TASK_BYTES, ROUND_TRIP_COUNT = 28, 80, 100_000, 20

fleet = Fleet()
volume = Volume(fleet, "tablet", DISK_MIB)
tablet, archive, depot = volume.node, fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
relay = fleet.add_node("relay", "--relay-budget", "2MB")
maps, orders = depot.create_board("maps"), depot.create_board("orders")
for index in range(TASK_COUNT):
    depot.commit_operations(build_large_task(maps, f"map-{index}", TASK_BYTES))
complete_meeting(depot, archive)
complete_meeting(tablet, archive, join=[orders], relay=False)
tablet.change_replica_set(join=[maps])

for round_index in range(ROUND_TRIP_COUNT):
    depot.commit_operations(build_create(orders, f"order-{round_index}"))
    complete_meeting(depot, archive)
    complete_meeting(relay, archive, metered=True)
    report = tablet.sync_with(relay)
    # In the control no round ends, so the tablet requests no bundle.
    set_clocks(fleet, 0 if IS_CONTROL else 600 * (round_index + 1))

items = tablet.read_items(orders)
missing = [index for index in range(ROUND_TRIP_COUNT - 3) if f"order-{index}" not in items]
check_condition(
    not missing,
    f"the tablet lacks the edits {missing} with {shutil.disk_usage(volume.path).free} free bytes: {report['error']}",
)
