"""Expected: an archive with a full disk serves a tablet whose upload it cannot store, and confirms none of that upload
(B2, S17, G10).
"""

import signal
import time

from support.api import find_count
from support.case import check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "archive", size_mib=64, is_archive=True)
archive = volume.node
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet = add_holder(fleet, "tablet", archive, board)
archive.commit_operations(build_draw(board, 3))
archive.kill(signal.SIGTERM)
(volume.path / "store" / "reserve").unlink()
volume.fill_space()
archive.start()
own_board = tablet.create_board("own")
edit_id = tablet.commit_operations(build_draw(board, 1), build_large_task(own_board, "photo", 200_000))
sync_through(archive, tablet, round_count=2, must_complete=False)
results = [find_count(tablet, board, "hose"), tablet.get_transaction_state(edit_id)]
results.append(tablet.get_status()["unshared_board_count"])
check_condition(results == [36, "saved", 1], f"the count, the edit's state and the unshared boards are {results}")
volume.free_space()
while archive.get_status()["disk"]["is_full"]:
    time.sleep(0.1)
complete_meeting(tablet, archive)
count = find_count(archive, board, "hose")
check_condition(count == 36, f"with space added, the archive shows the count {count}, expected 36")
