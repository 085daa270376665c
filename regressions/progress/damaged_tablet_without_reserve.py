"""Expected: a full disk prevents neither a start nor a rebuild (S11, S17, B6).
Without the fix: a damaged tablet does not start until there is space for a new store with its own transactions.
"""

import contextlib
import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet
from support.operations import build_large_task, build_supply
from support.volumes import Volume

volume = Volume(Fleet(), "tablet", size_mib=32)
tablet, count = volume.node, None
board = tablet.create_board()
volume.fill_space()
tablet.commit_operations(build_supply(board, "hose", 40), build_large_task(board, "task", 20_000))
tablet.kill(signal.SIGTERM)
damage_state_row(tablet)
if not IS_CONTROL:
    volume.fill_space()
with contextlib.suppress(ValueError):  # The node has exited without its ready line.
    count = find_count(tablet.start(), board, "hose")
check_condition(count == 40, f"expected the count 40 after a start, got {count}")
