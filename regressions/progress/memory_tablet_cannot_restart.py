"""Expected: on a full disk reads continue, also after a restart of a tablet that was rebuilt in memory
(S17, B6).
Without the fix: the start fails, because it writes a first page to the missing database.
"""

import contextlib
import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import ApiError, Fleet
from support.operations import build_large_task, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=64)
tablet = volume.node
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
volume.fill_space()
with contextlib.suppress(ApiError):
    for index in range(1_000):
        tablet.commit_operations(build_large_task(board, f"late-{index}", 100_000))
tablet.kill(signal.SIGTERM)
damage_state_row(tablet)
volume.fill_space()
assert find_count(tablet.start(), board, "hose") == 40
assert (volume.path / "salvage").exists(), "the store is not in memory"
tablet.kill(signal.SIGTERM)
if not IS_CONTROL:
    volume.fill_space()
count = None
with contextlib.suppress(ValueError):
    count = find_count(tablet.start(), board, "hose")
check_condition(count == 40, f"the restart reads {count}: {volume.path.with_suffix('.log').read_text()[-60:]!r}")
