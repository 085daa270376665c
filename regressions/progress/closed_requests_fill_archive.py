"""Expected: an archive answers a blocked tablet although it has answered others, whose requests have closed since.
Before the fix: no closing reached an archive in a later session, since it stated no request unasked. The finished
bundles so filled its 64 MiB for four days. In the control the first crew is never blocked.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_large_task

CREW_SIZE, MAX_ROUND_TRIP_COUNT = 7, 24

fleet = Fleet()
archive, gateway, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("gateway"), fleet.add_node("depot")
relay, tablet = fleet.add_node("relay", "--relay-budget", "6MB"), fleet.add_node("tablet")
crew = [fleet.add_node(f"crew-{index}") for index in range(CREW_SIZE)]
maps = depot.create_board("maps")
for index in range(40):
    depot.commit_operations(*(build_large_task(maps, f"map-{index}-{part}", 98_000) for part in range(3)))
complete_meeting(depot, archive)
depot.kill()

# The uplink is down for four days, in which the crew asks the gateway for the board.
for day_index in range(5):
    set_clocks_and_wait(fleet, day_index * DAY_S)
    for node in crew if day_index == 4 or not IS_CONTROL else ():
        complete_meeting(node, gateway, join=[maps])
for _ in range(2):
    print("uplink bytes:", complete_meeting(gateway, archive, metered=True)["bytes_received"])
    if not sum([complete_meeting(node, gateway)["joining_board_count"] for node in crew * 2][CREW_SIZE:]):
        break
for node in crew:
    assert len(node.read_items(maps)) == 120
    complete_meeting(node, gateway)
    node.kill()
complete_meeting(gateway, archive, metered=True)

# Another camp has a relay with less room than the board, so its tablet needs a bundle.
tablet.change_replica_set(join=[maps])
for round_index in range(MAX_ROUND_TRIP_COUNT):
    set_clocks_and_wait(fleet, 4 * DAY_S + (round_index + 1) * 3_600)
    complete_meeting(gateway, archive, metered=True)
    complete_meeting(relay, archive, metered=True)
    if is_active := not complete_meeting(tablet, relay)["joining_board_count"]:
        break
print("round trips:", round_index + 1)
check_condition(is_active, f"the board is still joining after {MAX_ROUND_TRIP_COUNT} hourly round trips")
