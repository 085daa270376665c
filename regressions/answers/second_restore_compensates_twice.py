"""Expected: a device that has shown a draw keeps showing it (G5, A5). 0.5.0: a tablet that is restored again, and gets
both commits of a request back without their compensation, writes a second one. Until the tablet has both compensations,
a device with both shows no draw at all.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
tablet = fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
mates = first, second = [add_holder(fleet, name, tablet, board) for name in ("first", "second")]
backups = [tablet.create_backup(suffix) for suffix in ("backup-1", "backup-2")]
tablet.commit_operations(build_draw(board, 3), request_id="draw")
complete_meeting(tablet, first)
tablet.restore_backup(backups[0])
tablet.commit_operations(build_draw(board, 3), request_id="draw")
complete_meeting(tablet, second)
complete_meeting(first, second)
sync_through(first, tablet)
assert read_count(first, board) == 37
if not IS_CONTROL:
    tablet.restore_backup(backups[1])
sync_through(second, tablet)
complete_meeting(first, second)
count = read_count(first, board)
sync_through(tablet, *mates)
assert [read_count(node, board) for node in fleet.nodes] == [37] * 3
check_condition(count == 37, f"before it meets the tablet again, the mate shows the count {count}, expected 37")
