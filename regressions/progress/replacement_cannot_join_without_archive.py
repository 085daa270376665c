"""Expected: in a fleet without an archive, a destroyed tablet's replacement can join its board, since another tablet
stores every transaction on it whole (G11, G14, O6, B2).
Without the fix: only the board's creator joins from the log. The replacement's join stays open for good.
"""

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_draw, build_supply

fleet = Fleet()
tablet = fleet.add_node("tablet")
tasks, supplies = tablet.create_board("tasks"), tablet.create_board("supplies")
tablet.commit_operations(build_supply(supplies))
transaction = tablet.commit_operations(build_create(tasks, "task"), build_draw(supplies, 3))
mate = add_holder(fleet, "mate", tablet, tasks, *[supplies] * IS_CONTROL)
assert tablet.get_transaction_state(transaction) == "forwarded" and "task" in mate.read_items(tasks)
tablet.kill()
fleet.run_command("revoke", "tablet", "--yes", "--data-dir", mate.directory)
replacement = add_holder(fleet, "replacement", mate, tasks, supplies)
for _ in range(5):
    complete_meeting(replacement, mate)
count, status = find_count(replacement, supplies, "hose"), replacement.get_status()
check_condition(
    count == 37,
    f"the replacement reads {count}, expected 37; it stores {status['undelivered_count']} of 2 transactions whole",
)
