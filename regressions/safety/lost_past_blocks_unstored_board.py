"""Expected: a tablet that has lost the causal past of its own commit does not show a later commit without a part of
that past, also on a board that it had never stored (B4). It joins that board at an outdated holder. The control keeps
the board mirror.
"""

import shutil
from pathlib import Path

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_join, complete_meeting
from support.operations import build_draw, build_supply

fleet = Fleet()
mate, dispatcher = fleet.add_node("mate"), fleet.add_node("dispatcher")
unstored = dispatcher.create_board("unstored")
dispatcher.commit_operations(build_supply(unstored))
complete_join(mate, dispatcher, unstored)
mate.commit_operations(build_draw(unstored, 3))
board = mate.create_board("stored")
mate.commit_operations(build_supply(board))
tablet = add_holder(fleet, "tablet", mate, board)
tablet.commit_operations(build_draw(board, 2))
tablet.kill()
shutil.rmtree(Path(tablet.directory, "store"))
if not IS_CONTROL:
    Path(tablet.directory, "board-mirror").unlink()
tablet.start()
tablet.change_replica_set(join=[unstored], leave=[board])
tablet.sync_with(dispatcher)
is_accepted = tablet.attempt_commit(build_draw(unstored, 1)) is not None
count = find_count(tablet, unstored, "hose")
check_condition(not is_accepted or count == 36, f"the count is {count} after draws of 3 and 1 from 40")
for _ in range(2):
    complete_meeting(tablet, mate)
if not is_accepted:
    tablet.commit_operations(build_draw(unstored, 1))
count = find_count(tablet, unstored, "hose")
fleet.close()
check_condition(count == 36, f"the count is {count} after a meeting")
