"""Expected: without an archive, a restored tablet gets its own later transactions back, also on a board that it created
(O3, G14, B1).
0.4.0: a courier returns every entry, but the board stays joining on every device, since none has a snapshot.
"""

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_through
from support.operations import build_supply

fleet = Fleet()
tablet, courier = fleet.add_node("tablet"), fleet.add_node("courier")
backup = tablet.create_backup()
board = tablet.create_board()
if IS_CONTROL:
    backup = tablet.create_backup()
transaction_id = tablet.commit_operations(build_supply(board))
tablet.sync_with(courier)
assert tablet.get_transaction_state(transaction_id) == "forwarded"
tablet.restore_backup(backup)
for node in (tablet, courier):
    node.change_replica_set(join=[board])
sync_through(courier, tablet, round_count=8)
counts = [find_count(node, board, "hose") for node in (tablet, courier)]
check_condition(counts == [40, 40], f"expected the counts [40, 40], got {counts}")
