"""Expected: an archive that withholds its own age, since it lacks lost transactions, gives no tablet one (O21)."""

import shutil
import time

from support.api import find_board_info, find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
board = archive.create_board()
archive.commit_operations(build_supply(board))
author.change_replica_set(join=[board])
sync_through(archive, author)
holder = add_holder(fleet, "holder", archive, board)
author.commit_operations(build_draw(board, 10))
sync_through(archive, author)
archive.commit_operations(build_draw(board, 5))
sync_through(archive, author)
archived_s = time.time()
time.sleep(3)
archive.kill()
if not IS_CONTROL:
    shutil.rmtree(archive.directory + "/store")
sync_through(archive.start(), holder)
count, ages_s = (
    find_count(holder, board, "hose"),
    [find_board_info(node, board)["current_as_of_s"] for node in (holder, archive)],
)
status = archive.get_status()
check_condition(
    count == 25 or (ages_s[0] or 0) <= archived_s,
    f"the count 25 was archived at {archived_s:.0f}; the holder shows {count} as of {ages_s[0]}; the archive's age is "
    f"{ages_s[1]} ({status['current_as_of_s']} in its status), and its missing_count {status['missing_count']}",
)
