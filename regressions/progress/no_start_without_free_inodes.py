"""Expected: on a full disk reads continue, also after a restart (S17, B6).
Without the fix: a clean stop deletes the write-ahead log. If the file system then has no free inode, the node does
not start.
"""

import contextlib
import itertools
import signal
from pathlib import Path

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_supply
from support.volumes import mount_privately

fleet = Fleet()
directory = Path(fleet.directory, "tablet")
directory.mkdir()
mount_privately("tmpfs", directory, "tmpfs", 0, "size=64m,nr_inodes=100")
tablet = fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
tablet.kill(signal.SIGTERM)
with contextlib.suppress(OSError):
    for index in () if IS_CONTROL else itertools.count():
        (directory / f"filler-{index}").touch()
count = None
with contextlib.suppress(ValueError):
    count = find_count(tablet.start(), board, "hose")
check_condition(count == 40, f"the node's log ends with {directory.with_suffix('.log').read_text()[-100:]!r}")
