"""Expected: after a rebuild, status does not call an archived board unknown to every peer (A22, S11).
Without the fix: a rebuild from the board mirror counts every active board that the tablet created as unshared.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.damage import truncate_database
from support.fleet import Fleet
from support.operations import build_supply

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
transaction = tablet.commit_operations(build_supply(tablet.create_board()))
tablet.sync_with(archive)
assert tablet.get_status()["unshared_board_count"] == 0
tablet.kill(signal.SIGTERM)
if not IS_CONTROL:
    truncate_database(tablet)
tablet.start()
count, state = tablet.get_status()["unshared_board_count"], tablet.get_transaction_state(transaction)
check_condition(count == 0, f"unshared_board_count is {count}, although the only board's transaction is {state}")
