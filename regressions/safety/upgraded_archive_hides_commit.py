"""Expected: one lost file hides no commit that an archive has acknowledged (S12, G5), also after an upgrade from 0.6.0
or a restore from `ridgesync backup`. Neither leaves a `log-mirror/`, and maintenance wrote none for 16,384
entries or fewer. In the control the archive makes one more commit before the loss.
"""

import signal
import subprocess
from pathlib import Path

from support.api import find_count
from support.case import BINARY, IS_CONTROL, check_condition
from support.damage import get_database_path
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_draw, build_supply
from support.testbed import wait_until
from support.upgrades import upgrade_nodes, use_release_0_6


def run_scenario(is_upgrade):
    if is_upgrade:
        use_release_0_6()
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    board = archive.create_board()
    archive.commit_operations(build_supply(board))
    tablet = add_holder(fleet, "tablet", archive, board)
    tablet.commit_operations(build_draw(board, 3))
    complete_meeting(tablet, archive)
    archive.commit_operations(build_draw(board, 10))
    if is_upgrade:
        upgrade_nodes(archive)
    else:
        path = archive.directory + ".backup"
        subprocess.run([BINARY, "backup", "--data-dir", archive.directory, path], check=True, capture_output=True)
        archive.restore_backup(path)
    if IS_CONTROL:
        archive.commit_operations(build_create(board, "task"))
    archive.send_request("POST", "/v1/compact")
    wait_until(Path(archive.directory, "log-mirror", "0").exists, timeout_s=30)
    archive.kill(signal.SIGTERM)
    get_database_path(archive).unlink()
    count = find_count(archive.start(), board, "hose")
    is_writable = archive.attempt_commit(build_draw(board, 1)) is not None
    fleet.close()
    return count, is_writable


outcomes = [run_scenario(is_upgrade) for is_upgrade in (True, False)]
check_condition(outcomes == [(27, True)] * 2, f"(count, is_writable) after an upgrade and after a restore: {outcomes}")
