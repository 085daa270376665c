"""Expected: a new tablet joins a board through a relay that meets it and a holder, also if the relay is behind that
holder on a board of its own (R8, R10, B2, B11).
0.4.0: the joiner gets the snapshot but no cut with its heads, so the join stays open.
"""

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_create, build_draw, build_random_text, build_supply

ROUND_TRIP_COUNT = 10

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher, holder, joiner = map(fleet.add_node, ("dispatcher", "holder", "joiner"))
relay_board, board = dispatcher.create_board("relay"), dispatcher.create_board("supplies")
photo = build_create(board, "photo", {"note": build_random_text(40_000, 1)})
dispatcher.commit_operations(build_supply(relay_board), build_supply(board), photo)
complete_meeting(dispatcher, archive)
relay = add_holder(fleet, "relay", archive, relay_board)
dispatcher.commit_operations(build_draw(board, 3))
complete_meeting(dispatcher, archive)
holder.change_replica_set(join=[board])
sync_own_boards(holder, archive)
if IS_CONTROL:
    sync_own_boards(relay, archive)

joiner.change_replica_set(join=[board])
received_bytes = []
for index in range(ROUND_TRIP_COUNT):
    set_clocks_and_wait(fleet, index * DAY_S)
    received_bytes.append(complete_meeting(joiner, relay, metered=True)["bytes_received"])
    complete_meeting(holder, relay)
    if (count := find_active_count(joiner, board)) is not None:
        break
check_condition(
    count == 37,
    f"after {ROUND_TRIP_COUNT} daily round trips the joiner shows the count {count}, expected 37; "
    f"its meetings received {received_bytes} B",
)
