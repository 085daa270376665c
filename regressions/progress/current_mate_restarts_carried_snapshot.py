"""Expected: a relay with short uplink windows brings a stale crew its two boards, since each window continues their
snapshots (R4, G13, B2). An undone fix: a crew mate with only the first board becomes current. From then on it completes
the relay's partial snapshot after each window, and the next window starts again. The two other tablets stay stale.
"""

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_in_window
from support.operations import build_create, build_draw, build_random_text, build_supply

ROUND_TRIP_COUNT = 25
WINDOW_BYTES = 50_000  # Each board takes about 90 kB.

fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
boards, relay_board = [depot.create_board(name) for name in ("first", "second")], depot.create_board("relay")
depot.commit_operations(*map(build_supply, (*boards, relay_board)))
for board in boards:
    notes = (build_random_text(2_000, f"{board}-{index}") for index in range(60))
    depot.commit_operations(*(build_create(board, f"task-{index}", {"note": note}) for index, note in enumerate(notes)))
complete_meeting(depot, archive)
board_counts = (2, 2, 2 if IS_CONTROL else 1)
crew = [add_holder(fleet, f"tablet-{index}", archive, *boards[:count]) for index, count in enumerate(board_counts)]
relay = add_holder(fleet, "relay", archive, relay_board)
depot.commit_operations(*(build_draw(board, 1) for board in boards))
complete_meeting(depot, archive)
complete_meeting(relay, archive, metered=True)
for node in (archive, relay):
    node.send_request("POST", "/v1/compact")  # Stands in for the retention period.
for _ in range(ROUND_TRIP_COUNT):
    for tablet in crew:
        complete_meeting(tablet, relay)
    counts = [find_count(tablet, boards[0], "hose") for tablet in crew]
    if set(counts) == {39}:
        break
    depot.commit_operations(build_draw(relay_board, 1))
    complete_meeting(depot, archive)
    sync_in_window(relay, archive, WINDOW_BYTES)
check_condition(set(counts) == {39}, f"after {ROUND_TRIP_COUNT} round trips the crew reads {counts}, expected 39")
