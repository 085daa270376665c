"""Expected: a backup of a directory whose store is missing fails, also if its mirror is that of release 0.4.0. A faulty
build adds an empty database, so a start on the backup finds no damage. The control removes nothing.
"""

import shutil
import signal
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_supply
from support.upgrades import use_binary_under_test, use_release_0_4

use_release_0_4()
fleet = Fleet()
tablet = fleet.add_node("tablet")
tablet.commit_operations(build_supply(tablet.create_board()))
tablet.kill(signal.SIGTERM)
if not IS_CONTROL:
    shutil.rmtree(Path(tablet.directory, "store"))
use_binary_under_test()
result = run_cli(tablet, "backup", Path(fleet.directory, "backup"))
fleet.close()
check_condition(result.returncode == (0 if IS_CONTROL else 1), f"the backup has ended as {result}")
