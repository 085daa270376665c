"""Expected: a tablet that has lost the causal past of its own commit accepts writes on a board that was created after
that loss (B6). Open: the stored requirements do not list that board, so it refuses each write with
`board_joining`. The control keeps the board mirror.
"""

import shutil
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_join
from support.operations import build_draw, build_supply

fleet = Fleet()
mate, dispatcher = fleet.add_node("mate"), fleet.add_node("dispatcher")
board = mate.create_board("old")
mate.commit_operations(build_supply(board))
tablet = add_holder(fleet, "tablet", mate, board)
tablet.commit_operations(build_draw(board, 2))
tablet.kill()
shutil.rmtree(Path(tablet.directory, "store"))
if not IS_CONTROL:
    Path(tablet.directory, "board-mirror").unlink()
tablet.start()
tablet.change_replica_set(leave=[board])
new_board = dispatcher.create_board("new")
dispatcher.commit_operations(build_supply(new_board))
complete_join(tablet, dispatcher, new_board)
is_accepted = tablet.attempt_commit(build_draw(new_board, 1)) is not None
fleet.close()
check_condition(is_accepted, "the tablet refuses a write on an active board that was created after its recovery")
