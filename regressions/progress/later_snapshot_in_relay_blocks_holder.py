"""Expected: a partitioned tablet gets a holder's edit through a relay (B2, R17).
0.6.0: it does not if the relay also carries a later snapshot of one board.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_supply

DAY_COUNT = 30

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
boards = shared_board, crew_board, relay_board = [dispatcher.create_board() for _ in range(3)]
dispatcher.commit_operations(*map(build_supply, boards))
complete_meeting(dispatcher, archive)
tablet, mate = (add_holder(fleet, name, archive, shared_board, crew_board) for name in ("tablet", "mate"))
relay = add_holder(fleet, "relay", archive, relay_board)
holder, visitor = fleet.add_node("holder"), fleet.add_node("visitor")
# Both join over a satellite link, so they have the draws only in their snapshots. The link is then down.
for node, joined_boards in [(holder, [shared_board, crew_board]), (visitor, [shared_board])]:
    dispatcher.commit_operations(*(build_draw(board, 1) for board in boards))
    complete_meeting(dispatcher, archive)
    complete_meeting(node, archive, join=joined_boards, metered=True)
holder.commit_operations(build_draw(crew_board, 5))
set_clocks_and_wait(fleet, 5 * DAY_S)

for day_index in range(DAY_COUNT):
    set_clocks_and_wait(fleet, (6 + day_index) * DAY_S)
    for peer in [visitor] * (not IS_CONTROL) + [holder, tablet]:
        complete_meeting(relay, peer)
    if (count := read_count(tablet, crew_board)) == 34:
        break
check_condition(count == 34, f"the tablet shows the count {count} after {DAY_COUNT} daily round trips, expected 34")
