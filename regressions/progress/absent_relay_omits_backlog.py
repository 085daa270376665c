"""Expected: in a fleet that archives 10 MB a day, the transactions of six days pass a tablet in one meeting.
With the first daily allowance that tablet took only 32 MiB of them, so the receiver lacked the orders of two days.
In the control both were away for two days.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_large_task

DAY_COUNT = 2 if IS_CONTROL else 6
DAILY_TASK_COUNT, TASK_BYTES = 100, 100_000

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
reports, orders, supplies = (archive.create_board(name) for name in ("reports", "orders", "supplies"))
dispatcher = add_holder(fleet, "dispatcher", archive, reports, orders)
receiver, relay = add_holder(fleet, "receiver", archive, orders), add_holder(fleet, "relay", archive, supplies)
for day in range(DAY_COUNT):
    dispatcher.commit_operations(build_create(orders, f"order-{day}"))
    for index in range(DAILY_TASK_COUNT):
        dispatcher.commit_operations(build_large_task(reports, f"report-{day}-{index}", TASK_BYTES))
    complete_meeting(dispatcher, archive, local=True)
    set_clocks_and_wait(fleet, (day + 1) * DAY_S)
complete_meeting(relay, archive, local=True)
complete_meeting(receiver, relay, local=True)
order_count = len(receiver.read_items(orders))
check_condition(order_count == DAY_COUNT, f"the receiver shows {order_count} of {DAY_COUNT} orders after one pass")
