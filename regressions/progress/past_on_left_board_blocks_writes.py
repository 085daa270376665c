"""Expected: a tablet that refuses writes after a recovery accepts them again once it has met a holder of its lost
causal past (B6, docs/internals/storage.md#damage). Without the fix: if that past is unarchived and on a board that
the tablet has left, a tablet that does not relay never requests it, and refuses all writes after any number of
complete meetings."""

import shutil
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_draw, build_supply

fleet = Fleet()
tablet, mate = fleet.add_node("tablet", "--relay-budget", "0"), fleet.add_node("mate")
kept_board, left_board = tablet.create_board("kept"), mate.create_board("left")
mate.commit_operations(build_supply(left_board))
complete_join(tablet, mate, left_board)
tablet.commit_operations(build_draw(left_board, 1))
complete_meeting(tablet, mate)
if not IS_CONTROL:
    tablet.change_replica_set(leave=[left_board])
tablet.kill()
shutil.rmtree(tablet.directory + "/store")
Path(tablet.directory, "board-mirror").unlink(missing_ok=True)
tablet.start()
for _ in range(3):
    complete_meeting(tablet, mate)
    complete_meeting(mate, tablet)
transaction_id, status = tablet.attempt_commit(build_supply(kept_board)), tablet.get_status()
fleet.close()
check_condition(
    transaction_id is not None,
    f"the write is refused after 6 meetings; missing {status['missing']}, held_back_count {status['held_back_count']}",
)
