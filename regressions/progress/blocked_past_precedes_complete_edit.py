"""Expected: a short meeting brings a tablet that relays nothing a small edit whose past is complete (B2).
In the faulty build the peer first sends the past of another edit, which the tablet cannot show yet.
In the control that past is not followed by an edit on the tablet's board.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_in_window
from support.operations import build_create, build_large_task

WINDOW_BYTES, MEETING_COUNT = 20_000, 5

fleet = Fleet()
dispatcher, relay = fleet.add_node("dispatcher"), fleet.add_node("relay", "--relay-budget", "500kB")
maps, orders = dispatcher.create_board("maps"), dispatcher.create_board("orders")
tablet = add_holder(fleet, "tablet", dispatcher, orders, options=("--relay-budget", "0"))
chief, author = add_holder(fleet, "chief", dispatcher, orders), add_holder(fleet, "author", dispatcher, maps)
complete_meeting(relay, dispatcher)

# This transaction exceeds the relay's budget, so the relay lacks the past of the dispatcher's later ones.
author.commit_operations(*(build_large_task(maps, f"map-{index}", 100_000) for index in range(8)))
complete_meeting(author, dispatcher)
for index in range(40):
    dispatcher.commit_operations(build_large_task(maps, f"note-{index}", 10_000))
if not IS_CONTROL:
    dispatcher.commit_operations(build_create(orders, "order"))
chief.commit_operations(build_create(orders, "evacuate"))
for node in (chief, dispatcher, dispatcher):
    complete_meeting(node, relay)

byte_count = sum(sync_in_window(tablet, relay, WINDOW_BYTES)["bytes_received"] for _ in range(MEETING_COUNT))
is_shown = "evacuate" in tablet.read_items(orders)
fleet.close()
check_condition(is_shown, f"the tablet lacks the edit after {MEETING_COUNT} meetings with {byte_count} bytes")
