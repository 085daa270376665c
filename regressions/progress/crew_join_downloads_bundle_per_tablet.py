"""Expected: a crew that joins one board behind a gateway downloads it about once over the metered link.
Before the fix: each tablet got a bundle of its own, and those took 7/8 of the link from the gateway's own join.
In the control the windows are 10 s apart, so no round ends.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_in_window
from support.operations import build_create, build_large_task

TABLET_COUNT, WINDOW_BYTES, WINDOW_GAP_S = 6, 100_000, 10 if IS_CONTROL else 600
MAX_WINDOW_COUNT, EXPECTED_WINDOW_COUNT = 20, 15

fleet = Fleet()
archive, gateway = fleet.add_node("archive", is_archive=True), fleet.add_node("gateway")
home, maps = archive.create_board("home"), archive.create_board("maps")
archive.commit_operations(build_create(home, "task"))
depot = add_holder(fleet, "depot", archive, home, maps)
for index in range(20):
    depot.commit_operations(*(build_large_task(maps, f"map-{index}-{part}", 6_000) for part in range(10)))
complete_meeting(depot, archive)
complete_meeting(gateway, archive, metered=True)
tablets = [fleet.add_node(f"tablet-{index}") for index in range(TABLET_COUNT)]
for tablet in tablets:
    complete_meeting(tablet, archive, join=[home], metered=True)
    complete_meeting(tablet, gateway)
complete_meeting(gateway, archive, metered=True)
for tablet in tablets:
    tablet.change_replica_set(join=[maps])
    complete_meeting(tablet, gateway)

byte_count = 0
for window_index in range(MAX_WINDOW_COUNT):
    set_clocks_and_wait(fleet, (window_index + 1) * WINDOW_GAP_S)
    report = sync_in_window(gateway, archive, WINDOW_BYTES)
    byte_count += report["bytes_received"]
    if not sum([complete_meeting(tablet, gateway)["joining_board_count"] for tablet in tablets]):
        break
print("windows:", window_index + 1, "metered bytes:", byte_count)
check_condition(window_index < EXPECTED_WINDOW_COUNT, f"the join took {window_index + 1} windows and {byte_count} B")
