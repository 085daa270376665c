"""Expected: an archive that lacks transactions which an archive has had gives no `current_as_of_s` (O21).
Without the fix: after the loss of its database it lists them as missing and refuses writes, but dates its empty board
as now.
"""

import shutil

from support.api import find_count, get_board_info
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_through
from support.operations import build_supply

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = archive.create_board("created")
tablet.commit_operations(build_supply(tablet.create_board("other")))
sync_through(archive, tablet)
archive.commit_operations(build_supply(board))
sync_through(archive, tablet)
archive.kill()
if not IS_CONTROL:
    shutil.rmtree(archive.directory + "/store")
count, age_s = find_count(archive.start(), board, "hose"), get_board_info(archive, board)["current_as_of_s"]
check_condition(
    count == 40 or age_s is None,
    f"the count is {count} as of {age_s}, with missing_count {archive.get_status()['missing_count']}",
)
