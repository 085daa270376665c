"""Expected: a stale tablet behind two small relays gets its board, although its user creates a board each day (B2).
In the faulty build the snapshot of each new board counts as progress, so the tablet asks for no bundle for 17 days.
In the control the user creates all boards on the first day.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_draw, build_large_task, build_supply

DAY_COUNT = 10

fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
board = depot.create_board("board")
depot.commit_operations(build_supply(board))
complete_meeting(depot, archive)
tablet = add_holder(fleet, "tablet", archive, board)
gateway, courier = (fleet.add_node(name, "--relay-budget", "60kB") for name in ("gateway", "courier"))
for index in range(2):
    depot.commit_operations(*(build_large_task(board, f"map-{index}-{part}", 6_000) for part in range(15)))
depot.commit_operations(build_create(board, "order"))

for round_index in range(2 * DAY_COUNT):
    offset_s = (round_index + 1) * DAY_S // 2
    set_clocks_and_wait(fleet, offset_s)
    depot.commit_operations(build_draw(board, 1))
    complete_meeting(depot, archive)
    for _ in range(DAY_COUNT * (round_index == 0) if IS_CONTROL else round_index % 2 == 0):
        tablet.commit_operations(build_create(tablet.create_board("Shift plan"), "task"))
    for node, peer in [(gateway, archive), (courier, gateway)]:
        complete_meeting(node, peer, metered=peer is archive)
        # Its maintenance evicts what exceeds the relay budget.
        node.send_request("PUT", "/v1/clock", {"offset_s": offset_s + 100})
        time.sleep(0.1)
    complete_meeting(tablet, courier)
    complete_meeting(courier, gateway)
    if is_shown := "order" in tablet.read_items(board):
        break
fleet.close()
print("round trips:", round_index + 1)
check_condition(is_shown, f"the tablet lacks the edit after {2 * DAY_COUNT} round trips in {DAY_COUNT} days")
