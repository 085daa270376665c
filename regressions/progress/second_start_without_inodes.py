"""Expected: on a full disk reads continue, also after each restart (S17, B6)."""

import contextlib
import itertools
import signal
from pathlib import Path

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_through
from support.operations import build_draw, build_supply
from support.volumes import mount_privately

fleet = Fleet()
directory = Path(fleet.directory, "tablet")
directory.mkdir()
mount_privately("tmpfs", directory, "tmpfs", 0, "size=64m,nr_inodes=100")
tablet = fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
archive = fleet.add_node("archive", is_archive=True)
for start_index in range(1 if IS_CONTROL else 2):
    tablet.kill(signal.SIGTERM)
    with contextlib.suppress(OSError):
        for index in itertools.count():
            (directory / f"filler-{index}").touch()
    count = None
    with contextlib.suppress(ValueError):
        count = find_count(tablet.start(), board, "hose")
    check_condition(
        count == 40 - start_index, f"start {start_index + 1}: {directory.with_suffix('.log').read_text()[-200:]!r}"
    )
    tablet.commit_operations(build_draw(board, 1))
    sync_through(archive, tablet)
    tablet.get_status()
    tablet.send_request("GET", f"/v1/boards/{board}/item/history?id=hose")
