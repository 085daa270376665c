"""Expected: an archived edit reaches a tablet along a chain of local meetings that repeats (Saved).
Without the fix: in a large fleet a relay carries only requested boards, and a request expires on the way.
"""

import itertools

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_set

RELAY_COUNT, ROUND_TRIP_COUNT = 4, 8
ROUND_TRIP_INTERVAL_S, MEETING_INTERVAL_S = 120 * 3_600, 3_600

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
for index in range(50 if IS_CONTROL else 65):
    writer = fleet.add_node(f"writer-{index}")
    writer.commit_operations(build_create(writer.create_board(), "task"))
    complete_meeting(writer, archive, relay=False)
    writer.kill()
board = archive.create_board()
archive.commit_operations(build_create(board, "task", {"order": "hold"}))
tablet, author = (add_holder(fleet, name, archive, board) for name in ("tablet", "author"))
relays = [add_holder(fleet, f"relay-{index}", archive, archive.create_board()) for index in range(RELAY_COUNT)]
author.commit_operations(build_set(board, "task", order="evacuate"))
complete_meeting(author, archive)

meetings, offset_s = list(itertools.pairwise([archive, *relays, tablet])), 0
for _ in range(ROUND_TRIP_COUNT):
    offset_s += ROUND_TRIP_INTERVAL_S
    for peer, node in meetings + meetings[-2:0:-1]:
        offset_s += MEETING_INTERVAL_S
        set_clocks_and_wait(fleet, offset_s)
        complete_meeting(node, peer)
order = tablet.read_items(board)["task"]["fields"]["order"]
check_condition(order == "evacuate", f"the tablet shows {order!r} after {ROUND_TRIP_COUNT} round trips")
