"""Expected: a stale tablet behind a small relay catches up soon after its bundle's only source is restored (B2, G13).
Open: it waits four days for the lost bundle, and then excludes the only source for eight more.
In the control the archive restarts with its own data.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_draw, build_large_task, build_supply

RESTORE_ROUND_INDEX, ROUND_TRIP_COUNT = 8, 30

fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
board = depot.create_board("board")
depot.commit_operations(build_supply(board))
complete_meeting(depot, archive)
tablet = add_holder(fleet, "tablet", archive, board)
courier = fleet.add_node("courier", "--relay-budget", "60kB")
for index in range(2):
    depot.commit_operations(*(build_large_task(board, f"map-{index}-{part}", 6_000) for part in range(15)))
depot.commit_operations(build_create(board, "order"))
complete_meeting(depot, archive)
backup = archive.create_backup()

for round_index in range(ROUND_TRIP_COUNT):
    offset_s = (round_index + 1) * DAY_S // 2
    set_persistent_clocks(fleet, offset_s)
    if round_index == RESTORE_ROUND_INDEX:
        archive.restore_backup(archive.create_backup("current") if IS_CONTROL else backup)
    depot.commit_operations(build_draw(board, 1))
    complete_meeting(depot, archive)
    complete_meeting(courier, archive, metered=True)
    # Its maintenance evicts what exceeds the relay budget.
    courier.send_request("PUT", "/v1/clock", {"offset_s": offset_s + 100})
    time.sleep(0.1)
    complete_meeting(tablet, courier)
    if is_shown := "order" in tablet.read_items(board):
        break
print("round trips:", round_index + 1)
check_condition(is_shown, f"the tablet lacks the edit after {ROUND_TRIP_COUNT} round trips, two a day")
