"""Expected: a commit follows all that its device committed earlier (G1, B4). 0.4.0: if an archive has lost its
database, and with it the causal past of its own transaction, a commit before the next meeting does not follow that
transaction.
"""

import shutil

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_supply

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
created_board, other_board = archive.create_board("created"), tablet.create_board("other")
tablet.commit_operations(build_supply(other_board, "past", 1))
tablet.sync_with(archive)
archive.commit_operations(build_supply(created_board, "earlier", 1))
archive.kill()
if not IS_CONTROL:
    shutil.rmtree(archive.directory + "/store")
archive.start().attempt_commit(build_supply(created_board, "later", 2))
earlier, later = (find_count(archive, created_board, item) for item in ("earlier", "later"))
check_condition(later is None or earlier == 1, f"the archive shows the later count {later} and the earlier {earlier}")
