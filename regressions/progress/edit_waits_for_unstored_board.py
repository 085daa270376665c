"""Expected: an edit does not wait for a transaction on a board that the tablet does not store (B10, B12).
Open: until that transaction is archived, the tablet needs it whole, and its parts pass the relay only later.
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
dispatcher.commit_operations(build_large_task(maps, "map", 50_000))
dispatcher.commit_operations(build_create(orders, "order"))

for node in (dispatcher, tablet) * 2:
    complete_meeting(node, relay)
check_condition(
    "order" in tablet.read_items(orders),
    f"the tablet lacks the edit, with held_back_count {tablet.get_status()['held_back_count']}",
)
