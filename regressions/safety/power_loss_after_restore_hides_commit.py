"""Expected: after a power loss and the loss of its database a tablet shows each acknowledged commit (S12, G5).
0.6.0 does not sync the board mirror for a restored tablet's own transaction, although a crew mate has returned it
trimmed, so that the mirror lacks it. In the control another device has written that transaction.
"""

import shutil

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.disk import Disk
from support.fleet import Fleet
from support.meetings import add_holder, sync_own_boards
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet, mate, other = (add_holder(fleet, name, archive, board) for name in ("tablet", "mate", "other"))
backup = tablet.create_backup()
author = other if IS_CONTROL else tablet
author.commit_operations(build_draw(board, 3))
sync_own_boards(author, archive)
sync_own_boards(mate, archive)

tablet.restore_backup(backup)
tablet.kill()
disk = Disk(tablet, records_syncs=True)
assert disk.start_node()
# The first write of a run syncs the board mirror in any case.
tablet.change_replica_set()
sync_own_boards(tablet, mate)
tablet.commit_operations(build_draw(board, 10))
assert find_count(tablet, board, "hose") == 27

disk.simulate_power_loss()
shutil.rmtree(tablet.directory + "/store")
count = find_count(tablet.start(), board, "hose")
check_condition(count == 27, f"after the recovery the count is {count}, expected 27")
fleet.close()
