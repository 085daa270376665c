"""Expected: a commit is acknowledged and shown only after its disk sync, and then survives a power loss (B1, G4, G5).
0.4.0: after a kill between a commit's write and its sync, the next start replays the commit from the page cache and
syncs nothing. The client's retry is acknowledged as `saved`, and a power loss then removes the transaction.
"""

import contextlib
import time

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.disk import KILL, SYNC, Disk
from support.fleet import Fleet
from support.operations import build_add, build_supply

# The first maintenance runs 5 s after a start.
MAINTENANCE_DELAY_S = 6

tablet = Fleet().add_node("tablet")
tablet.kill()
disk = Disk(tablet, records_syncs=True)
disk.start_node()
board = tablet.create_board()
tablet.commit_operations(build_supply(board, "hose", 40))
time.sleep(MAINTENANCE_DELAY_S)
if not IS_CONTROL:
    disk.set_fault(SYNC, KILL)
    with contextlib.suppress(ConnectionError):
        tablet.commit_operations(build_add(board, "hose", -3), request_id="draw")
    assert disk.clear_fault() == 1, "the node was not killed at its sync"
tablet.kill()
disk.start_node()
transaction_id = tablet.commit_operations(build_add(board, "hose", -3), request_id="draw")
assert (tablet.get_transaction_state(transaction_id), find_count(tablet, board, "hose")) == ("saved", 37)
time.sleep(MAINTENANCE_DELAY_S)
disk.simulate_power_loss()
disk.start_node()
count = find_count(tablet, board, "hose")
check_condition(
    count == 37,
    f"{transaction_id} was acknowledged with the count 37; after a power loss the count is {count}",
)
