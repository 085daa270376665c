"""Expected: a backup of a stopped tablet with a damaged write-ahead log fails, or has every acknowledged commit.

The faulty release printed "Wrote and verified". The source recovered the count 33, and the restored backup showed 39.
The control damages nothing.
"""

import signal

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.damage import count_log_frames, damage_log_frame
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet, mate = (add_holder(fleet, name, archive, board) for name in ("tablet", "mate"))
tablet.kill(signal.SIGTERM)
tablet.start()
tablet.commit_operations(build_draw(board, 1))
frame_index = count_log_frames(tablet)
mate.commit_operations(build_draw(board, 2))
complete_meeting(mate, tablet)
tablet.commit_operations(build_draw(board, 4))
tablet.kill()
if not IS_CONTROL:
    damage_log_frame(tablet, frame_index)

backup_path = fleet.directory + "/backup"
result = run_cli(tablet, "backup", backup_path)
assert result.returncode == 0 or not IS_CONTROL, result.stderr
tablet.start()
assert read_count(tablet, board) == 33, "the source has not recovered"
if result.returncode == 0:
    tablet.restore_backup(backup_path)
    count = read_count(tablet, board)
    check_condition(count == 33, f"the verified backup shows the count {count}, expected 33")
