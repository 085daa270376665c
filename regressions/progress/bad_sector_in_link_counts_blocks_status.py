"""Expected: damage to any one file but `identity.pem` needs no operator, and leaves reads available (B6, S11, O7).
Without the fix: with a lasting bad sector in the day's file in `links/`, `status`, `export`, `import` and `revoke`
fail.
"""

import os
import signal
from pathlib import Path
from unittest import mock

from support.bad_sectors import SOURCE
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.faults import build_library
from support.fleet import Fleet
from support.operations import build_supply

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
tablet.commit_operations(build_supply(tablet.create_board("tasks")))
tablet.sync_with(archive)
archive.kill(signal.SIGTERM)
source_path, day_path = Path(fleet.directory, "bad_sector.c"), max(Path(archive.directory, "links").iterdir())
source_path.write_text(SOURCE)
os.link(day_path, archive.directory + ".link")  # Keeps the inode number from being reused.
fault = {"BAD_INODE": "0" if IS_CONTROL else str(day_path.stat().st_ino), "BAD_OFFSET": "0"}
with mock.patch.dict(os.environ, fault, LD_PRELOAD=build_library(source_path)):
    for _ in range(3):
        archive.kill(signal.SIGTERM)
        tablet.sync_with(archive.start())
commands = [
    ["status"],
    ["export"],
    ["compact"],
    ["revoke", "tablet", "--yes", "--fleet-dir", fleet.directory + "/fleet"],
]
results = {command[0]: run_cli(archive, *command) for command in commands}
failures = {name: result.stderr for name, result in results.items() if result.returncode}
check_condition(not failures, f"after three restarts these commands fail: {failures}")
