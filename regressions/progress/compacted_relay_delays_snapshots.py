"""Expected: stale tablets behind three relays get their snapshots within 12 round trips to an archive (R17, B2).
Without the fix: they keep `needs_snapshots` after the nearest relay has dropped its history.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_draw, build_supply

ROUND_TRIP_COUNT, INTERVAL_S = 12, 4_000

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
leader, mate, near_relay, holder, courier = map(fleet.add_node, ("leader", "mate", "relay", "holder", "courier"))
boards = []
for creator in (leader, leader, leader, holder, mate):
    boards.append(creator.create_board())
    creator.commit_operations(build_supply(boards[-1]))
for node, indexes in [(leader, range(5)), (mate, (0, 2, 4)), (holder, (0, 1))] * 2:
    node.change_replica_set(join=[boards[index] for index in indexes])
    complete_meeting(node, archive, metered=True)
holder.commit_operations(*(build_draw(board, 1) for board in boards[:2]))
archive.commit_operations(build_draw(boards[0], 1))
set_clocks_and_wait(fleet, 4 * DAY_S)
complete_meeting(holder, archive, metered=True)
complete_meeting(near_relay, holder, relay=False, metered=True)
mate.commit_operations(build_draw(boards[2], 1))
if not IS_CONTROL:
    near_relay.send_request("POST", "/v1/compact")

links = [(courier, archive), (holder, courier), (near_relay, holder), (leader, near_relay), (mate, near_relay)]
for round_index in range(ROUND_TRIP_COUNT):
    set_clocks_and_wait(fleet, 4 * DAY_S + round_index * INTERVAL_S)
    for dialer, listener in links[::-1] + links[1:]:
        complete_meeting(dialer, listener, metered=listener is archive)
    is_current = all(node.read_items(boards[0]) == archive.read_items(boards[0]) for node in (leader, mate))
    if is_current:
        break
fleet.close()
check_condition(is_current, f"the tablets are still behind after {ROUND_TRIP_COUNT} round trips")
