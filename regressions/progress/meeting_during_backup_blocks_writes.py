"""Expected: a tablet that relays during a backup accepts local writes once the backup has ended (B6, S16). Without the
fix: its read transaction keeps the relay data in the write-ahead log, which takes all free space. The checkpoint then
needs as much again, so it never succeeds. In the control the backup ends before the meeting.
"""

import signal
import subprocess
import time
from pathlib import Path

from support.case import BINARY, IS_CONTROL, check_condition
from support.damage import get_database_path, get_log_path
from support.fleet import ApiError, Fleet
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", 200)
tablet, mate = volume.node, fleet.add_node("mate")
board, other_board = tablet.create_board(), mate.create_board("other")
tablet.commit_operations(build_supply(board))
for index in range(50):
    tablet.commit_operations(build_large_task(board, f"task-{index}", 200_000))
for index in range(500):
    mate.commit_operations(build_large_task(other_board, f"task-{index}", 200_000))

# The pause stands for a slow output medium, such as an SD card.
output_directory = Path(fleet.directory, "backup")
backup = subprocess.Popen([BINARY, "backup", output_directory, "--data-dir", tablet.directory])
while not (output_directory / "store/store.db").exists():
    assert backup.poll() is None, "the backup has ended early"
if IS_CONTROL:
    backup.wait()
else:
    backup.send_signal(signal.SIGSTOP)
tablet.sync_with(mate, local=True)
backup.send_signal(signal.SIGCONT)
assert backup.wait() == 0, "the backup has failed"


def count_saved_commits():
    for index in range(3_000):
        try:
            tablet.commit_operations(build_draw(board, 0))
        except ApiError as error:
            assert error.code == "storage_full", error
            return index
    return 3_000


saved_counts = []
for action in (lambda: None, lambda: tablet.kill(signal.SIGTERM) or tablet.start()):
    action()
    time.sleep(7)
    saved_counts.append(count_saved_commits())
    sizes = [path.stat().st_blocks >> 11 for path in (get_database_path(tablet), get_log_path(tablet))]
fleet.close()
check_condition(
    saved_counts == [3_000, 3_000],
    f"of 3,000 small commits {saved_counts} are saved before and after a restart; database and log have {sizes} MiB",
)
