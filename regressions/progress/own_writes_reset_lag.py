"""Expected: a tablet that relays bring news, but not an edit's history, asks for snapshots within a few trips (B2, L8).
0.4.0: each of its own archived edits raises the count of shown entries, so the lag restarts with every round trip.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_add, build_create, build_supply

ROUND_TRIP_COUNT = 30

fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
board, relay_board = depot.create_board("crew"), depot.create_board("relay")
depot.commit_operations(build_supply(board), build_supply(relay_board))
complete_meeting(depot, archive)
tablet = add_holder(fleet, "tablet", archive, board)
first, second = (add_holder(fleet, name, archive, relay_board) for name in ("first", "second"))
depot.commit_operations(build_add(board, "hose", 1000))
complete_meeting(depot, archive)
for relay in (first, second):
    complete_meeting(relay, archive, relay=False)
second.send_request("POST", "/v1/compact")
for trip in range(ROUND_TRIP_COUNT):
    if not IS_CONTROL:
        tablet.commit_operations(build_create(board, f"note{trip}"))
    for pair in [(tablet, first), (first, second), (second, archive), (first, second)]:
        complete_meeting(*pair)
    if read_count(tablet, board) == 1040:
        break
    set_clocks(fleet, 3600 * (trip + 1))
count = read_count(tablet, board)
print("round trips:", trip + 1)
check_condition(count == 1040, f"after {ROUND_TRIP_COUNT} hourly round trips the tablet reads {count}, expected 1040")
