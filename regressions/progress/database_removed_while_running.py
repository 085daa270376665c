"""Expected: a missing database causes a rebuild without a restart or an operator (S11, B2).
0.4.0: the writer keeps committing to the unlinked file, while each new reader fails to open it. Status and every
meeting fail until a restart, so acknowledged edits never leave the tablet.
"""

import time

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import get_database_path
from support.fleet import ApiError, Fleet
from support.operations import build_add, build_supply

# More than one maintenance interval.
RECOVERY_TIMEOUT_S = 70

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board, "hose", 40))
if not IS_CONTROL:
    get_database_path(tablet).unlink()
tablet.commit_operations(build_add(board, "hose", -3))
deadline, error = time.monotonic() + RECOVERY_TIMEOUT_S, None
while find_count(archive, board, "hose") != 37 and time.monotonic() < deadline:
    try:
        error = tablet.sync_with(archive).get("error")
    except ApiError as api_error:
        error = api_error
    time.sleep(1)
check_condition(find_count(archive, board, "hose") == 37, f"each meeting of {RECOVERY_TIMEOUT_S} s failed: {error}")
