"""Expected: a relay learns and carries the boards of a tablet two meetings away, also if the tablet between them
restarts (R16, B2).
0.4.0: after a restart, that tablet takes each peer that it has met within 4 hours to know its neighbors' boards.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_create

HOUR_S = 3_600

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher, relay, middle, tablet = (fleet.add_node(name) for name in ("dispatcher", "relay", "middle", "tablet"))
set_persistent_clocks(fleet, 0)
board, relay_board = dispatcher.create_board("crew"), dispatcher.create_board("relay")
complete_meeting(dispatcher, archive)
for node, own_board in [(tablet, board), (middle, relay_board), (relay, relay_board)]:
    complete_join(node, archive, own_board)
complete_meeting(middle, relay)
set_persistent_clocks(fleet, HOUR_S)
complete_meeting(middle, tablet)
if not IS_CONTROL:
    middle.kill()
    middle.start()

dispatcher.commit_operations(build_create(board, "urgent"))
complete_meeting(dispatcher, archive)
for hour in range(2, 26, 2):
    set_persistent_clocks(fleet, hour * HOUR_S)
    complete_meeting(relay, archive, metered=True)
    complete_meeting(middle, relay)
complete_meeting(middle, tablet)
items = tablet.read_items(board)
fleet.close()
check_condition("urgent" in items, "after 12 meetings with the relay in a day, the middle tablet lacks the edit")
