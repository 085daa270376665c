"""Expected: damage to any one file but `identity.pem` leaves local reads and writes available (B6, S11, L23).
Without the fix: a lasting bad sector in `api-token` fails every start.
"""

import contextlib
import os
from pathlib import Path
from unittest import mock

from support.bad_sectors import SOURCE
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.faults import build_library
from support.fleet import Fleet

fleet = Fleet()
tablet = fleet.add_node("tablet")
tablet.create_board("tasks")
tablet.kill()
source_path, token_path = Path(fleet.directory, "bad_sector.c"), Path(tablet.directory, "api-token")
source_path.write_text(SOURCE)
os.link(token_path, tablet.directory + ".link")  # Keeps the inode number from being reused.
fault = {"BAD_INODE": "0" if IS_CONTROL else str(token_path.stat().st_ino), "BAD_OFFSET": "0"}
with mock.patch.dict(os.environ, fault, LD_PRELOAD=build_library(source_path)):
    for _ in range(3):
        tablet.kill()
        with contextlib.suppress(ValueError):
            tablet.start()
check_condition(
    run_cli(tablet, "board", "show", "tasks").returncode == 0,
    f"the board cannot be read; the node's log ends with {Path(tablet.directory + '.log').read_text()[-100:]!r}",
)
