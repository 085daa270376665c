"""Expected: a tablet that has both commits of a request counts the draw once (A5, docs/guide/deployment.md).
Once: any later own transaction that returns trimmed suspends the compensation.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet, first, second = (add_holder(fleet, name, archive, board) for name in ("tablet", "first", "second"))
backup = tablet.create_backup()
for mate in (first, second):
    tablet.restore_backup(backup)
    tablet.commit_operations(build_draw(board, 3), request_id="draw")
    complete_meeting(tablet, mate)
complete_meeting(first, second)
tablet.kill()
tablet.start()
if not IS_CONTROL:
    tablet.commit_operations(build_create(board, "later"))
complete_meeting(tablet, archive)
complete_meeting(second, archive, metered=True)
tablet.restore_backup(backup)
sync_through(second, tablet)
count = read_count(tablet, board)
check_condition(count == 37, f"the count is {count}, expected 37")
