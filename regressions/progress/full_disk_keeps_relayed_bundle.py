"""Expected: a tablet with a full disk drops a bundle that it relays for another tablet, before it refuses a write (B6).
In the faulty build it keeps the bundle, so commits fail with `storage_full` until the request closes.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_large_task
from support.volumes import Volume, commit_until_full

TASK_COUNT, TASK_BYTES = 80, 100_000

fleet = Fleet()
volume = Volume(fleet, "relay", 128)
relay, archive = volume.node, fleet.add_node("archive", is_archive=True)
depot, tablet = fleet.add_node("depot"), fleet.add_node("tablet")
small_relay = fleet.add_node("small-relay", "--relay-budget", "20kB")
maps, orders = depot.create_board("maps"), depot.create_board("orders")
for index in range(TASK_COUNT):
    depot.commit_operations(build_large_task(maps, f"map-{index}", TASK_BYTES))
complete_meeting(depot, archive)
complete_join(relay, archive, orders)

# The join does not fit the small relay whole. After three round trips the tablet requests a bundle.
tablet.change_replica_set(join=[maps])
for round_index in range(2 if IS_CONTROL else 7):
    for node, peer in [(tablet, small_relay), (small_relay, relay), (relay, archive), (small_relay, relay)]:
        complete_meeting(node, peer)
    set_clocks(fleet, 600 * (round_index + 1))

volume.fill_space()
commit_until_full(relay, orders, "order")
status = relay.get_status()
check_condition(
    status["relay_bytes"] < TASK_BYTES,
    f"a commit is refused while the tablet has relay_bytes {status['relay_bytes']}",
)
