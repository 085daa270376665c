"""Expected: an edit can wait for its unarchived past on a board that the tablet does not store (a stated limit).
One meeting with its author brings both, so the author's loss then blocks none of the tablet's edits (B2, G11).
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_large_task

fleet = Fleet()
dispatcher = fleet.add_node("dispatcher")
relay = fleet.add_node("relay", "--relay-budget", "1MB" if IS_CONTROL else "20kB")
maps, orders = dispatcher.create_board("maps"), dispatcher.create_board("orders")
tablet = add_holder(fleet, "tablet", dispatcher, orders)
reader = add_holder(fleet, "reader", dispatcher, maps, orders)
dispatcher.commit_operations(build_large_task(maps, "map", 50_000))
dispatcher.commit_operations(build_create(orders, "order"))

for node in (dispatcher, tablet) * 2:
    complete_meeting(node, relay)
is_shown, held_back_count = "order" in tablet.read_items(orders), tablet.get_status()["held_back_count"]
check_condition(is_shown or held_back_count == 1, f"the relay has not brought the edit: {held_back_count=}")

complete_meeting(tablet, dispatcher, relay=False)
check_condition("order" in tablet.read_items(orders), "the tablet lacks the edit after a meeting with its author")
dispatcher.kill()
tablet.commit_operations(build_create(orders, "reply"))
complete_meeting(reader, tablet)
items = sorted([*reader.read_items(maps), *reader.read_items(orders)])
check_condition(items == ["map", "order", "reply"], f"without the dispatcher, a holder of both boards shows {items}")
