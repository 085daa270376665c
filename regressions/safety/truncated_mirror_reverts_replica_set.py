"""Expected: damage to the mirror alone changes nothing, also after an earlier rebuild (A4, S12). An earlier fix: the
truncated mirror ends with a commit count of the replaced database, so the start takes the intact database for damaged,
and applies the mirror's outdated memberships. The tablet leaves a board that it has joined.
"""

import os
import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import truncate_database
from support.fleet import Fleet
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
own_board, joined_board = tablet.create_board("own"), archive.create_board("joined")
mirror_path = tablet.directory + "/mirror"
tablet.commit_operations(build_supply(own_board, count=100))
archive.commit_operations(build_supply(joined_board))
tablet.sync_with(archive, join=[joined_board])
tablet.change_replica_set(leave=[joined_board])
for _ in range(60):
    tablet.commit_operations(build_draw(own_board, 1))
tablet.kill(signal.SIGTERM)
truncate_database(tablet)
tablet.start().sync_with(archive, join=[joined_board])
assert find_count(tablet, joined_board, "hose") == 40
tablet.kill(signal.SIGTERM)
if not IS_CONTROL:
    os.truncate(mirror_path, os.path.getsize(mirror_path) * 3 // 4)
tablet.start().sync_with(archive)
count = find_count(tablet, joined_board, "hose")
check_condition(count == 40, f"reading the joined board gives {count}, expected the count 40")
