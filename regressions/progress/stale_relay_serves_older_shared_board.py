"""Expected: an edit reaches a tablet through a relay that meets it and a holder of all its boards every day (B2, R17).
0.4.0: the relay stores one of those boards itself and is a little ahead of the tablet. It has the holder's snapshot of
that board, but serves only its own outdated copy, so the tablet never gets a complete set.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_draw, build_supply

DAY_COUNT = 20

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
holder, relay, tablet = (fleet.add_node(name) for name in ("holder", "relay", "tablet"))
boards = shared_board, crew_board, relay_board = [archive.create_board() for _ in range(3)]
archive.commit_operations(*map(build_supply, boards))
complete_join(tablet, archive, shared_board, crew_board)
complete_join(relay, archive, relay_board, *[shared_board] * (not IS_CONTROL))
dispatcher = fleet.add_node("dispatcher")
complete_join(dispatcher, archive, *boards)
dispatcher.commit_operations(build_draw(shared_board, 1))
for node in (dispatcher, relay):
    complete_meeting(node, archive)
dispatcher.commit_operations(*(build_draw(board, 1) for board in boards))
complete_meeting(dispatcher, archive)
# The holder joins over a satellite link, so it has that draw only in its snapshots. The link is then down.
complete_meeting(holder, archive, join=[shared_board, crew_board], metered=True)
holder.commit_operations(build_draw(crew_board, 5))

for day_index in range(DAY_COUNT):
    set_clocks_and_wait(fleet, day_index * DAY_S)
    for peer in (holder, tablet):
        complete_meeting(relay, peer)
    if (count := read_count(tablet, crew_board)) == 34:
        break
fleet.close()
print("round trips:", day_index + 1)
check_condition(count == 34, f"the tablet shows the count {count} after {DAY_COUNT} daily round trips, expected 34")
