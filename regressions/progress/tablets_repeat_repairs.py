"""Expected: a gateway and the tablets that get the same conflicts from it write at most two repairs for each in all.
0.7.0: each tablet repairs a conflict on arrival. In the control the tablets meet the gateway one after another.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move
from support.testbed import wait_until

TABLET_COUNT = 5
TASKS = [f"task-{index}" for index in range(500)]
MAX_REPAIR_COUNT = 2 * len(TASKS)
# A tablet that is scheduled late can get a conflict together with its repair. The limit must hold in each attempt.
ATTEMPT_COUNT = 1 if IS_CONTROL else 10
TIMEOUT_S = 120
# No repair reaches another tablet sooner than this.
ROUND_TRIP_S = 0.2


def count_repairs(fleet):
    """Brings two concurrent moves of each task to the tablets, and returns the repairs of each and of the gateway."""
    archive = fleet.add_node("archive", is_archive=True)
    boards = source, *destinations = [archive.create_board(name) for name in ("source", "left", "right")]
    archive.commit_operations(*(build_create(source, task) for task in TASKS))
    movers = [add_holder(fleet, f"mover-{index}", archive, *boards) for index in range(2)]
    tablets = [add_holder(fleet, f"tablet-{index}", archive, *boards) for index in range(TABLET_COUNT)]
    gateway, courier = fleet.add_node("gateway"), fleet.add_node("courier")
    sync_through(gateway, *tablets, archive, courier, round_count=2)
    archive.kill()
    for mover, destination in zip(movers, destinations, strict=True):
        mover.commit_operations(*(build_move(source, task, destination) for task in TASKS))
    # Neither mover gets the other's moves.
    complete_meeting(movers[0], gateway)
    complete_meeting(movers[1], courier)
    sync_through(gateway, *tablets, round_count=1)
    if not IS_CONTROL:
        # On a link that is measured as an uplink, the tablets would not get the conflicts at once.
        for tablet in tablets:
            complete_meeting(tablet, Proxy(gateway, round_trip_s=ROUND_TRIP_S), live=True, local=True)
    complete_meeting(courier, gateway, local=True)
    writers = [*tablets, gateway]
    if not IS_CONTROL:
        has_repair = wait_until(lambda: any(node.get_status()["repair_count"] for node in writers), TIMEOUT_S)
        assert has_repair is not None, f"no device has written a repair in {TIMEOUT_S} s"
    sync_through(gateway, *tablets)
    for tablet in tablets:
        assert sorted(task for board in destinations for task in tablet.read_items(board)) == sorted(TASKS)
    return [node.get_status()["repair_count"] for node in writers]


for _ in range(ATTEMPT_COUNT):
    fleet = Fleet()
    counts = count_repairs(fleet)
    fleet.close()
    assert sum(counts) >= len(TASKS), counts
    check_condition(sum(counts) <= MAX_REPAIR_COUNT, f"for {len(TASKS)} conflicts the devices wrote {counts} repairs")
