"""Expected: a killed tablet whose database is missing starts on a full disk (S17, B6).
Without the fix: if its write-ahead log remains, it needs 4 KiB.
"""

import contextlib

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import get_database_path
from support.fleet import Fleet
from support.operations import build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=64)
tablet = volume.node
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
tablet.kill()
get_database_path(tablet).unlink()
# The node releases its reserve on a full disk, and another program takes that space.
get_database_path(tablet).with_name("reserve").unlink()
volume.fill_space(free_bytes=4096 if IS_CONTROL else 0)
count = None
with contextlib.suppress(ValueError):
    count = find_count(tablet.start(), board, "hose")
check_condition(count == 40, f"the start reads {count}: {volume.path.with_suffix('.log').read_text()[-24:]!r}")
