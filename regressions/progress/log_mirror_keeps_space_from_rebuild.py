"""Expected: an archive whose disk holds two databases accepts commits after a rebuild, as release 0.6.0 does (B6, S9).
In a faulty build the log mirror keeps that space, so the store is built in memory, and each write fails
with `storage_full`, also after a restart. The control has no damage.
"""

import signal
import time

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume

fleet = Fleet()
archive, tablet = Volume(fleet, "archive", 200, is_archive=True).node, fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
for _ in range(360):
    tablet.commit_operations({**build_large_task(board, "hose", 200_000), "op": "set"})
complete_meeting(tablet, archive, local=True)
archive.commit_operations(build_draw(board, 1))
archive.kill(signal.SIGTERM)
if not IS_CONTROL:
    flip_byte(get_database_path(archive), 3)
outcomes = []
for _ in range(2):
    archive.start()
    assert read_count(archive, board) == 39
    time.sleep(7)
    try:
        outcomes.append(archive.commit_operations(build_draw(board, 0)) and "saved")
    except ApiError as error:
        outcomes.append(error.code)
    archive.kill(signal.SIGTERM)
fleet.close()
check_condition(outcomes == ["saved"] * 2, f"a commit after the rebuild and one after a restart end as {outcomes}")
