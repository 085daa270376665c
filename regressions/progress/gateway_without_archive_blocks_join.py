"""Expected: a join completes through a gateway that has lost its uplink, and that meets the joiner and a holder (R10,
R19, B2, B11). Without the fix: the gateway keeps its crew's board for good, so its cut stays behind the holder's
snapshot, and the join stays open. 0.4.0 completes it in the second round trip.
"""

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_draw, build_supply

OUTAGE_DAY_COUNT, ROUND_TRIP_COUNT = 8, 20

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher, gateway, holder, joiner = map(fleet.add_node, ("dispatcher", "gateway", "holder", "joiner"))
crew_board, board = dispatcher.create_board("crew"), dispatcher.create_board("supplies")
dispatcher.commit_operations(build_supply(crew_board), build_supply(board))
complete_meeting(dispatcher, archive)
crew_tablet = add_holder(fleet, "crew", archive, crew_board)
# In the control the gateway never learns the crew's board.
crew_tablets = [] if IS_CONTROL else [crew_tablet]
for tablet in crew_tablets:
    complete_meeting(tablet, gateway)
complete_meeting(gateway, archive, metered=True)

# The gateway meets no archive from here on.
for day in range(1, OUTAGE_DAY_COUNT + 1):
    set_clocks_and_wait(fleet, day * DAY_S)
    for tablet in crew_tablets:
        complete_meeting(tablet, gateway)
dispatcher.commit_operations(build_draw(crew_board, 1), build_draw(board, 3))
complete_meeting(dispatcher, archive)
holder.change_replica_set(join=[board])
sync_own_boards(holder, archive)

joiner.change_replica_set(join=[board])
for index in range(ROUND_TRIP_COUNT):
    set_clocks_and_wait(fleet, (OUTAGE_DAY_COUNT + index) * DAY_S)
    for tablet in (*crew_tablets, joiner, holder):
        complete_meeting(tablet, gateway)
    if (count := find_active_count(joiner, board)) is not None:
        break
check_condition(
    count == 37, f"after {ROUND_TRIP_COUNT} daily round trips the joiner shows the count {count}, expected 37"
)
