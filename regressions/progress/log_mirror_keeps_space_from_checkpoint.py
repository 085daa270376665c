"""Expected: during a backup an archive takes space from its log mirror before it refuses a commit or upload (B6, S16).
A faulty build fails the meeting once the checkpoint's space exceeds the reserve. In the control the backup ends before
the meeting.
"""

import signal
import subprocess
from pathlib import Path

from support.case import BINARY, IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume

COMMIT_COUNT = 20


def commit_large_values(tablet, board, count):
    for _ in range(count):
        tablet.commit_operations({**build_large_task(board, "hose", 200_000), "op": "set"})


def check_upload_during_backup():
    fleet = Fleet()
    archive, tablet = Volume(fleet, "archive", 350, is_archive=True).node, fleet.add_node("tablet")
    board, other_board = tablet.create_board(), archive.create_board("other")
    tablet.commit_operations(build_supply(board))
    commit_large_values(tablet, board, 400)
    complete_meeting(tablet, archive, local=True)
    archive.commit_operations(build_supply(other_board))
    commit_large_values(tablet, board, 400)

    # The pause stands for a slow output medium.
    output_directory = Path(fleet.directory, "backup")
    backup = subprocess.Popen([BINARY, "backup", output_directory, "--data-dir", archive.directory])
    while not (output_directory / "store/store.db").exists():
        assert backup.poll() is None, "the backup has ended early"
    if IS_CONTROL:
        backup.wait()
    else:
        backup.send_signal(signal.SIGSTOP)
    completions = [tablet.sync_with(archive, local=True)["complete"] for _ in range(2)]
    saved_count = 0
    try:
        while saved_count < COMMIT_COUNT:
            archive.commit_operations(build_draw(other_board, 0))
            saved_count += 1
    except ApiError as error:
        assert error.code == "storage_full", error
    mirror_mib = sum(path.stat().st_size for path in Path(archive.directory, "log-mirror").iterdir()) >> 20
    backup.send_signal(signal.SIGCONT)
    backup.wait()
    fleet.close()
    message = f"meetings complete: {completions}; saved commits: {saved_count}; log mirror: {mirror_mib} MiB"
    print(message)
    assert saved_count == COMMIT_COUNT, message
    check_condition(all(completions), message)


check_upload_during_backup()
