"""Expected: a tablet that relays during a backup accepts local writes once the backup has ended (B6, S16), also if its
disk was full once. Without the fix: that has deallocated the database's free pages. The relay data reuses them, so the
file does not grow, and no space is kept for the checkpoint. In the control the backup ends before the meeting.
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


def describe_files():
    database, log = (path.stat() for path in (get_database_path(tablet), get_log_path(tablet)))
    return f"the database has {database.st_blocks >> 11} of {database.st_size >> 20} MiB, the log {log.st_blocks >> 11}"


def count_saved_commits():
    for index in range(1_000):
        try:
            tablet.commit_operations(build_draw(board, 0))
        except ApiError as error:
            assert error.code == "storage_full", error
            return index
    return 1_000


fleet = Fleet()
volume = Volume(fleet, "tablet", 200)
tablet, mate = volume.node, fleet.add_node("mate")
board, other_board = tablet.create_board(), mate.create_board("other")
tablet.commit_operations(build_supply(board))
for index in range(700):
    mate.commit_operations(build_large_task(other_board, f"task-{index}", 200_000))
tablet.sync_with(mate, local=True)
print("after relaying", describe_files())

# Another program keeps the disk full until a commit needs the space of the dropped relay data.
for index in range(100):
    volume.fill_space()
    tablet.commit_operations(build_large_task(board, f"task-{index}", 200_000))
    status = get_database_path(tablet).stat()
    if status.st_blocks * 512 < status.st_size // 2:
        break
volume.free_space()
tablet.kill(signal.SIGTERM)
tablet.start()
print("after the full disk", describe_files())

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
print("after the meeting", describe_files())
backup.send_signal(signal.SIGCONT)
assert backup.wait() == 0, "the backup has failed"

saved_counts = []
for action in (lambda: None, lambda: tablet.kill(signal.SIGTERM) or tablet.start()):
    action()
    time.sleep(7)
    saved_counts.append(count_saved_commits())
message = f"of 1,000 small commits {saved_counts} are saved before and after a restart; {describe_files()}"
fleet.close()
check_condition(saved_counts == [1_000, 1_000], message)
