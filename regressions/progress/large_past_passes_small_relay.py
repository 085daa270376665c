"""Expected: an edit arrives through a relay with less room than one transaction of its unarchived past (B2, B10, G11).
0.6.0: the tablet needs that transaction whole, and the relay never takes it.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_large_task

DAY_COUNT = 12

fleet = Fleet()
dispatcher = fleet.add_node("dispatcher")
relay = fleet.add_node("relay", "--relay-budget", "1MB" if IS_CONTROL else "20kB")
maps, orders = dispatcher.create_board("maps"), dispatcher.create_board("orders")
tablet = add_holder(fleet, "tablet", dispatcher, orders)
reader = add_holder(fleet, "reader", dispatcher, maps, orders)
dispatcher.commit_operations(build_large_task(maps, "map", 50_000))
dispatcher.commit_operations(build_create(orders, "order"))

for day_index in range(DAY_COUNT):
    set_clocks_and_wait(fleet, day_index * DAY_S)
    for node in (dispatcher, tablet):
        complete_meeting(node, relay)
    if is_shown := "order" in tablet.read_items(orders):
        break
print("round trips:", day_index + 1)
check_condition(is_shown, f"the tablet lacks the edit after {DAY_COUNT} daily round trips")

dispatcher.kill()
tablet.commit_operations(build_create(orders, "reply"))
complete_meeting(reader, tablet)
items = sorted([*reader.read_items(maps), *reader.read_items(orders)])
check_condition(items == ["map", "order", "reply"], f"without the dispatcher, a holder of both boards shows {items}")
