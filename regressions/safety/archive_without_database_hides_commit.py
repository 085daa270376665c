"""Expected: one damaged file hides no acknowledged commit (S12, G5). In 0.6.0 an archive has no second copy of the
entries that it receives. After the loss of its database it holds back its own commits that follow one, until a
meeting returns that. In the control the archive has written the earlier draw itself.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import get_database_path
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet = add_holder(fleet, "tablet", archive, board)
(archive if IS_CONTROL else tablet).commit_operations(build_draw(board, 3))
complete_meeting(tablet, archive)
archive.commit_operations(build_draw(board, 10))
archive.kill(signal.SIGTERM)
get_database_path(archive).unlink()
count = find_count(archive.start(), board, "hose")
complete_meeting(tablet, archive)
assert find_count(archive, board, "hose") == 27, "the meeting has not returned the draw"
fleet.close()
check_condition(count == 27, f"before its first meeting the archive shows {count}, expected 27")
