"""Expected: a device that has shown a draw keeps showing it (G5, A5).
Once: a tablet that is restored again, and gets both commits of a request back whole and their compensation trimmed,
writes a second one. It then shows no draw at all.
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
archive = fleet.add_node("archive", is_archive=True)
sync_through(archive, first)
# An uplink carries archived transactions trimmed.
complete_meeting(second, archive, metered=not IS_CONTROL)
tablet.restore_backup(backups[1])
sync_through(second, tablet)
count = read_count(second, board)
sync_through(archive, tablet, *mates)
assert [read_count(node, board) for node in fleet.nodes] == [37] * 4
check_condition(count == 37, f"before the tablet meets the archive, the mate shows the count {count}, expected 37")
