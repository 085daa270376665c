"""Expected: a tablet gets the edits on its boards, although another tablet's bundle does not fit its disk (B2).
The faulty build writes that bundle again at the start of each meeting, which then ends with a full disk.
In the control no round ends, so the other tablet requests no bundle.
"""

import shutil
import signal

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet, Proxy
from support.meetings import complete_meeting
from support.operations import build_large_task
from support.volumes import Volume

TASK_COUNT, TASK_BYTES, EDIT_COUNT, EDIT_BYTES, MEETING_COUNT = 160, 100_000, 30, 10_000, 3

fleet = Fleet()
volume = Volume(fleet, "source", 128)
source, archive, tablet = volume.node, fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
relay = fleet.add_node("relay", "--relay-budget", "2MB")
maps, orders = archive.create_board("maps"), archive.create_board("orders")
depot = fleet.add_node("depot")
complete_meeting(depot, archive, join=[maps])
for index in range(TASK_COUNT):
    depot.commit_operations(build_large_task(maps, f"map-{index}", TASK_BYTES))
complete_meeting(depot, archive)
complete_meeting(source, archive, join=[orders, maps], relay=False)
complete_meeting(relay, archive, join=[orders], relay=False)
source.kill(signal.SIGTERM)
source.start()
volume.fill_space(3_000_000)

# The join does not fit the relay whole. After three round trips the tablet requests a bundle.
tablet.change_replica_set(join=[maps])
for day_index in range(6):
    tablet.sync_with(relay)
    source.sync_with(relay)
    set_clocks_and_wait(fleet, 0 if IS_CONTROL else (day_index + 1) * DAY_S)

for index in range(EDIT_COUNT):
    relay.commit_operations(build_large_task(orders, f"order-{index}", EDIT_BYTES))
for _ in range(MEETING_COUNT):
    report = source.sync_with(Proxy(relay, round_trip_s=0.2, bytes_per_s=40_000))
shown_count, free_bytes = len(source.read_items(orders)), shutil.disk_usage(volume.path).free
fleet.close()
check_condition(
    report["complete"] and shown_count == EDIT_COUNT,
    f"the source shows {shown_count} of {EDIT_COUNT} edits with {free_bytes} free bytes: {report['error']}",
)
