"""Expected: in a fleet that archives 9,000 transactions a day, an archived transaction passes a tablet in one meeting.
That tablet has joined its board at a crew mate that is four days behind. With the first daily allowance it took those
days' 36,000 transactions for one day's, so it considered the fleet large and carried nothing.
In the control it has joined at the archive.
"""

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_create, build_draw, build_supply

DAY_COUNT, DAILY_TRANSACTION_COUNT = 4, 9_000

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
reports, orders, supplies = (archive.create_board(name) for name in ("reports", "orders", "supplies"))
dispatcher = add_holder(fleet, "dispatcher", archive, reports, orders)
dispatcher.commit_operations(build_supply(reports, count=DAY_COUNT * DAILY_TRANSACTION_COUNT))
complete_meeting(dispatcher, archive)
receiver, crew_mate = add_holder(fleet, "receiver", archive, orders), add_holder(fleet, "mate", archive, supplies)
for day in range(DAY_COUNT):
    commit_each(dispatcher, [build_draw(reports, 1)] * DAILY_TRANSACTION_COUNT)
    complete_meeting(dispatcher, archive, local=True)
    sync_own_boards(receiver, archive)
    set_clocks_and_wait(fleet, (day + 1) * DAY_S)

options = ("--clock-offset-s", str(DAY_COUNT * DAY_S))
relay = add_holder(fleet, "relay", archive if IS_CONTROL else crew_mate, supplies, options=options)
set_clocks_and_wait(fleet, DAY_COUNT * DAY_S + 3_600)
dispatcher.commit_operations(build_create(orders, "evacuate"))
for node, peer in ((dispatcher, archive), (relay, archive), (receiver, relay)):
    complete_meeting(node, peer, local=True)
check_condition(
    "evacuate" in receiver.read_items(orders),
    f"the receiver lacks the order after one pass; the relay has relay_bytes {relay.get_status()['relay_bytes']}",
)
