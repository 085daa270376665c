"""Expected: after an added archive is revoked again, edits still reach the healthy archive through a courier (B2, R2,
S7).
0.4.0: its refill request never ends. The courier's budget stays full of old entries for it, and no new edit passes.
"""

import os

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet

fleet = Fleet()
east, tablet = fleet.add_node("east", is_archive=True), fleet.add_node("tablet")
courier = fleet.add_node("courier", "--relay-budget", "1MB")
courier.create_board()
board = tablet.create_board()
tablet.commit_operations({"op": "create", "board": board, "item": "task"})


def edit_task():
    return tablet.commit_operations(
        {"op": "set", "board": board, "item": "task", "fields": {"note": os.urandom(2000).hex()}}
    )


def run_day(day_count):
    for minute in range(3):
        set_persistent_clocks(fleet, day_count * DAY_S + 61 * minute)
        tablet.sync_with(courier)
        courier.sync_with(east, metered=True)


# The history grows to 1.6 MB, and passes through the courier.
for day_count in range(4):
    for _ in range(100):
        edit_task()
    run_day(day_count)
run_day(12)
assert east.read_items(board) == tablet.read_items(board)

# A second archive is set up, meets the courier once, and is withdrawn.
west = fleet.add_node("west", "--clock-offset-s", str(12 * DAY_S), is_archive=True)
if not IS_CONTROL:
    courier.sync_with(west, metered=True)
west.kill()
fleet.run_command("revoke", "west", "--yes", "--data-dir", east.directory)
run_day(13)
edit_id = edit_task()
for day_count in (14, 15, 20, 30, 45):
    courier.kill()
    courier.start()
    run_day(day_count)
check_condition(
    east.read_items(board) == tablet.read_items(board),
    f"after 15 round trips in 31 days the edit is {tablet.get_transaction_state(edit_id)!r}, "
    f"and the courier holds {courier.get_status()['relay_bytes']} bytes",
)
