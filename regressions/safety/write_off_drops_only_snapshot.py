"""Expected: without an archive, a board that its only holder has left can still be joined after a write-off on another
board (R11, G14, O10).
0.4.0: the write-off drops the retained snapshot, so the board stays joining on every device although no entry is lost.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import remove_mirrored_entries, truncate_database
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_draw, build_supply

fleet = Fleet()
author = fleet.add_node("author")
board, left_board = author.create_board("crew"), author.create_board("cache")
author.commit_operations(build_supply(board), build_supply(left_board))
tablet = add_holder(fleet, "tablet", author, board)
lost_id = author.commit_operations(build_draw(board, 10))
tablet.sync_with(author)
tablet.commit_operations(build_draw(board, 1))
author.change_replica_set(leave=[left_board])
# After its rebuild the tablet waits for `lost_id`, while the author is offline.
tablet.kill(signal.SIGTERM)
remove_mirrored_entries(tablet)
truncate_database(tablet)
tablet.start()
if not IS_CONTROL:
    fleet.request_write_off(lost_id, tablet)
tablet.sync_with(author)
for node in (author, tablet):
    node.change_replica_set(join=[left_board])
for _ in range(6):
    tablet.sync_with(author)
counts = [find_count(node, other, "hose") for node in (author, tablet) for other in (board, left_board)]
check_condition(counts == [29, 40, 29, 40], f"expected the counts [29, 40, 29, 40], got {counts}")
