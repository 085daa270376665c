"""Expected: a device shows a commit only with all that it follows on that board (G1, B4). Once: a tablet has lost both
its database and its board mirror. It does not know that the missing past of its commit on another board includes a
draw on a board that it created, and shows its next commit there without that draw. The control keeps the board mirror.
"""

import shutil
from pathlib import Path

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_supply

fleet = Fleet()
tablet = fleet.add_node("tablet")
board, other_board = tablet.create_board("shared"), tablet.create_board("other")
tablet.commit_operations(build_supply(board))
mate = add_holder(fleet, "mate", tablet, board)
mate.commit_operations(build_draw(board, 3))
complete_meeting(tablet, mate)
tablet.commit_operations(build_supply(other_board))
tablet.kill()
shutil.rmtree(tablet.directory + "/store")
if not IS_CONTROL:
    Path(tablet.directory, "board-mirror").unlink()
is_accepted = tablet.start().attempt_commit(build_draw(board, 1)) is not None
count = find_count(tablet, board, "hose")
fleet.close()
check_condition(not is_accepted or count == 36, f"after draws of 3 and 1 from 40 the tablet shows {count}")
