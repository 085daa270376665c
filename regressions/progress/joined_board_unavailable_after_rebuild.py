"""Expected: local reads are always available (B6, G5).
Without the fix: if a start cannot load the state, the boards that the tablet has joined are `joining` until it meets
a holder.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet
from support.operations import build_supply

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = archive.create_board()
archive.commit_operations(build_supply(board, "hose", 40))
tablet.sync_with(archive, join=[board])
tablet.kill(signal.SIGTERM)
if not IS_CONTROL:
    damage_state_row(tablet)
count = find_count(tablet.start(), board, "hose")
check_condition(count == 40, f"expected the count 40 before any meeting, got {count}")
