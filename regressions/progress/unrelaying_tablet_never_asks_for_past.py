"""Expected: an edit reaches a tablet with a relay budget of 0 through a relay that is smaller than its past (B2).
Open: such a tablet holds nothing back, so it asks for no bundle. The control's tablet has the default budget.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_large_task

DAY_COUNT = 20

fleet = Fleet()
dispatcher, relay = fleet.add_node("dispatcher"), fleet.add_node("relay", "--relay-budget", "20kB")
maps, orders = dispatcher.create_board("maps"), dispatcher.create_board("orders")
tablet = add_holder(fleet, "tablet", dispatcher, orders, options=() if IS_CONTROL else ("--relay-budget", "0"))
author = add_holder(fleet, "author", dispatcher, maps)
author.commit_operations(build_large_task(maps, "map", 30_000))
complete_meeting(author, dispatcher)
dispatcher.commit_operations(build_create(orders, "order"))

for day_index in range(DAY_COUNT):
    set_clocks_and_wait(fleet, day_index * DAY_S)
    for node in (dispatcher, tablet):
        complete_meeting(node, relay)
    if is_shown := "order" in tablet.read_items(orders):
        break
status = tablet.get_status()
print(
    "round trips:",
    day_index + 1,
    "held back:",
    status["held_back_count"],
    status["blocked"],
    status["totals"]["entries_received"],
)
check_condition(is_shown, f"the tablet lacks the edit after {DAY_COUNT} daily round trips")
