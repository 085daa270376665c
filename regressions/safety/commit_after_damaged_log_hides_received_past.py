"""Expected: a device shows a commit only with all that it follows on that board (G1, B4). Once: a tablet has lost both
its write-ahead log and its board mirror. Its boards stay active without a received draw, which its next commit follows
through an earlier one. The control keeps the board mirror.
"""

import signal
from pathlib import Path

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_log_frame
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_supply

fleet = Fleet()
mate = fleet.add_node("mate")
board, other_board = mate.create_board("shared"), mate.create_board("other")
mate.commit_operations(build_supply(board))
tablet = add_holder(fleet, "tablet", mate, board, other_board)
tablet.kill(signal.SIGTERM)
mate.commit_operations(build_draw(board, 3))
complete_meeting(tablet.start(), mate)
tablet.commit_operations(build_supply(other_board))
tablet.kill()
damage_log_frame(tablet, 0)
if not IS_CONTROL:
    Path(tablet.directory, "board-mirror").unlink()
is_accepted = tablet.start().attempt_commit(build_draw(board, 1)) is not None
count = find_count(tablet, board, "hose")
fleet.close()
check_condition(not is_accepted or count == 36, f"after draws of 3 and 1 from 40 the tablet shows {count}")
