"""Expected: a relay with short uplink windows brings a stale crew its board, since each window continues the snapshot
(R4, G13, B2). An undone fix: between two windows a stale crew mate completes that snapshot with its outdated slots,
so each window starts again.
"""

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_in_window
from support.operations import build_create, build_draw, build_random_text, build_supply

ROUND_TRIP_COUNT = 15
WINDOW_BYTES = 60_000  # The board takes about 150 kB.

fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
board, relay_board = depot.create_board("crew"), depot.create_board("relay")
depot.commit_operations(build_supply(board), build_supply(relay_board))
for index in range(100):
    depot.commit_operations(build_create(board, f"task-{index}", {"note": build_random_text(2_000, index)}))
complete_meeting(depot, archive)
crew = [add_holder(fleet, f"tablet-{index}", archive, board) for index in range(1 if IS_CONTROL else 2)]
relay = add_holder(fleet, "relay", archive, relay_board)
depot.commit_operations(build_draw(board, 1))
complete_meeting(depot, archive)
complete_meeting(relay, archive, metered=True)
for node in (archive, relay):
    node.send_request("POST", "/v1/compact")  # Stands in for the retention period.
for _ in range(ROUND_TRIP_COUNT):
    for tablet in crew:
        complete_meeting(tablet, relay)
    counts = {find_count(tablet, board, "hose") for tablet in crew}
    if counts == {39}:
        break
    sync_in_window(relay, archive, WINDOW_BYTES)
check_condition(counts == {39}, f"after {ROUND_TRIP_COUNT} round trips the crew reads {counts}, expected 39")
