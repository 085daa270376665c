"""Expected: once a restored tablet has shown an own transaction that a peer has returned, its commits follow that, also
after the loss of its database and its board mirror (G1, B4). It then joins at an outdated holder. The control keeps the
board mirror.
"""

import shutil
from pathlib import Path

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_large_task, build_supply

fleet = Fleet()
dispatcher, relay = fleet.add_node("dispatcher"), fleet.add_node("relay", "--relay-budget", "20kB")
board = dispatcher.create_board("supplies")
dispatcher.commit_operations(build_supply(board))
tablet, outdated = (add_holder(fleet, name, dispatcher, board) for name in ("tablet", "outdated"))
backup = tablet.create_backup()
dispatcher.commit_operations(build_large_task(board, "map", 50_000))
complete_meeting(tablet, dispatcher)
tablet.commit_operations(build_draw(board, 3))
complete_meeting(tablet, relay)

tablet.restore_backup(backup)
complete_meeting(tablet, relay)
assert tablet.get_status()["held_back_count"] == 1
complete_meeting(tablet, dispatcher)
assert find_count(tablet, board, "hose") == 37
tablet.kill()
shutil.rmtree(Path(tablet.directory, "store"))
if not IS_CONTROL:
    Path(tablet.directory, "board-mirror").unlink()
tablet.start().sync_with(outdated, relay=False)
is_accepted = tablet.attempt_commit(build_draw(board, 1)) is not None
count = find_count(tablet, board, "hose")
fleet.close()
check_condition(not is_accepted or count == 36, f"after draws of 3 and 1 from 40 the tablet shows {count}")
