"""Expected: a node that finds damage during a backup rebuilds its store, and keeps serving reads and writes (B6).
Without the fix: the backup's connection prevents the rebuild's exclusive lock. The node exits with "database is
locked", and so does each start until the backup has ended. In the control the backup ends before the damage.
"""

import contextlib
import http.client
import os
import shutil
import signal
import subprocess
from pathlib import Path

from support.api import read_count
from support.case import BINARY, IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path
from support.fleet import ApiError, Fleet
from support.operations import build_draw, build_large_task, build_supply
from support.testbed import wait_until

TIMEOUT_S = 180
REQUEST_ID = "damaged-request"


def start_paused_backup():
    """Returns a backup that is paused while it copies the database. The pause stands for a slow output medium."""
    output_directory = Path(fleet.directory, "backup")
    while True:
        shutil.rmtree(output_directory, ignore_errors=True)
        process = subprocess.Popen([BINARY, "backup", output_directory, "--data-dir", tablet.directory])
        while not (output_directory / "store/store.db").exists():
            assert process.poll() in (None, 0), "the backup has failed"
        process.send_signal(signal.SIGSTOP)
        with contextlib.suppress(OSError):
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            if any(path.samefile(database_path) for path in Path(f"/proc/{process.pid}/fd").iterdir()):
                return process
        process.kill()
        process.wait()


def is_recovery_over():
    with contextlib.suppress(ApiError, OSError, http.client.HTTPException):
        # As after a failed backup, the next maintenance reads the whole store.
        Path(tablet.directory, "suspected-damage").touch()
        tablet.send_request("POST", "/v1/compact")
        return tablet.get_status()["totals"]["damage_count"] > 0
    return tablet.process.poll() is not None


fleet = Fleet()
tablet = fleet.add_node("tablet")
board, database_path = tablet.create_board(), get_database_path(tablet)
tablet.commit_operations(build_supply(board), request_id=REQUEST_ID)
for index in range(50):
    tablet.commit_operations(build_large_task(board, f"task-{index}", 200_000))
tablet.kill(signal.SIGTERM)
tablet.start()
backup = start_paused_backup()
try:
    if IS_CONTROL:
        backup.send_signal(signal.SIGCONT)
        backup.wait()
    content, offset = database_path.read_bytes(), -1
    while (offset := content.find(REQUEST_ID.encode(), offset + 1)) >= 0:
        flip_byte(database_path, offset + len(REQUEST_ID) + 1)
    assert wait_until(is_recovery_over, 100) is not None, "the node has not found the damage"
    try:
        tablet.commit_operations(build_draw(board, 1))
        outcome = read_count(tablet, board)
    except (ApiError, OSError) as error:
        outcome = f"{error!r}; the log ends with {Path(tablet.directory + '.log').read_text().splitlines()[-1]!r}"
finally:
    backup.kill()
    backup.wait()
fleet.close()
check_condition(outcome == 39, f"expected the count 39 after a draw, found {outcome}")
