"""Expected: in a fleet that archives far less than 16 MiB a day, an archived transaction passes a tablet in one
meeting. The fleet archives 5 MB on each of eight days. A new tablet then joins one board, and carries the next
transaction to a tablet that lacks nothing else. With the first daily allowance it spent all of that on the old history,
and took no more. In the control the fleet has archived for two days.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_large_task

DAY_COUNT = 2 if IS_CONTROL else 8
DAILY_TASK_COUNT, TASK_BYTES = 100, 50_000

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
reports, orders, supplies = (archive.create_board(name) for name in ("reports", "orders", "supplies"))
dispatcher = add_holder(fleet, "dispatcher", archive, reports, orders)
receiver = add_holder(fleet, "receiver", archive, orders)
for day in range(DAY_COUNT):
    for index in range(DAILY_TASK_COUNT):
        dispatcher.commit_operations(build_large_task(reports, f"report-{day}-{index}", TASK_BYTES))
    complete_meeting(dispatcher, archive, local=True)
    complete_meeting(receiver, archive, relay=False)
    set_clocks_and_wait(fleet, (day + 1) * DAY_S)

relay = fleet.add_node("relay", "--clock-offset-s", str(DAY_COUNT * DAY_S))
relay.change_replica_set(join=[supplies])
complete_meeting(relay, archive, local=True)
dispatcher.commit_operations(build_create(orders, "evacuate"))
complete_meeting(dispatcher, archive, local=True)
complete_meeting(relay, archive, local=True)
complete_meeting(receiver, relay, local=True)
check_condition(
    "evacuate" in receiver.read_items(orders),
    f"the receiver lacks the order after one pass; the relay has relay_bytes {relay.get_status()['relay_bytes']}",
)
