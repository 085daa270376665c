"""Expected: a tablet starts and reads on a full disk (S17), also where the lack of space shows only in `fsync`, as on
thin-provisioned and copy-on-write disks. 0.6.0 does not start after a kill. The control has no failing sync.
"""

import errno

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.disk import SYNC, Disk
from support.fleet import Fleet
from support.operations import build_draw, build_supply

fleet = Fleet()
tablet = fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
tablet.kill()
disk = Disk(tablet)
if not IS_CONTROL:
    disk.set_fault(SYNC, errno.ENOSPC, failure_count=1 << 30)
count = find_count(tablet, board, "hose") if disk.start_node() else "no start"
check_condition(count == 40, f"while each sync lacks space the count is {count}, expected 40")
assert disk.clear_fault() or IS_CONTROL, "no sync has failed"
tablet.commit_operations(build_draw(board, 3))
tablet.kill()
count = find_count(tablet.start(), board, "hose")
fleet.close()
check_condition(count == 37, f"after a commit with space the count is {count}, expected 37")
