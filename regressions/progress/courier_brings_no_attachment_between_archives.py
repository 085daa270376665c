"""Expected: a restored archive regains an attachment from another archive through the courier that refills its log.

Without the fix: a relay never states an archive's request to another archive. In the control the two archives meet.
"""

from support.attachments import attach_content, read_attachment
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting

fleet = Fleet()
east, west = (fleet.add_node(name, is_archive=True) for name in ("east", "west"))
courier = fleet.add_node("courier")
board = east.create_board()
complete_meeting(east, west)
backup = west.create_backup()
path = attach_content(east, board, "map", b"today's map")
complete_meeting(east, west)
west.restore_backup(backup)

assert read_attachment(west, path) is None
for archive in (west, east) * 4:
    complete_meeting(courier, archive, courier=True)
if IS_CONTROL:
    complete_meeting(east, west)
assert "map" in west.read_items(board)
check_condition(read_attachment(west, path) is not None, "the archive has the reference, and still requests its bytes")
