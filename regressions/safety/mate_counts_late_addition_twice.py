"""Expected: a tablet's additions count once, also if it commits them while its leader downloads a state transfer.
The leader must also subtract them on the boards that it only forwards. In the control it has all boards.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.api import commit_each, read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy
from support.meetings import add_holder, sync_through
from support.operations import build_draw, build_large_task, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = common_board, mate_board = archive.create_board(), archive.create_board()
archive.commit_operations(*(build_supply(board, count=100_000) for board in boards))
leader = add_holder(fleet, "leader", archive, common_board, *[mate_board] * IS_CONTROL)
mate, writer = (add_holder(fleet, name, archive, *boards) for name in ("mate", "writer"))
commit_each(writer, [build_draw(board, 1) for board in boards] * 4_500)
writer.sync_with(archive)
leader.sync_with(mate, live=True)
# The archive answers once it has this upload, and has then also got later commits of the mate.
leader.commit_operations(build_large_task(common_board, "photo", 60_000))
draw_count = 0
with ThreadPoolExecutor() as executor:
    meetings = [
        executor.submit(node.sync_with, Proxy(archive, round_trip_s=0.3, bytes_per_s=20_000), metered=True)
        for node in (leader, mate)
    ]
    while not all(meeting.done() for meeting in meetings):
        mate.commit_operations(*(build_draw(board, 1) for board in boards))
        draw_count += 1
        time.sleep(0.1)
sync_through(archive, leader, mate)
for node in (archive, mate):
    counts, expected = [read_count(node, board) for board in boards], [95_500 - draw_count] * 2
    check_condition(counts == expected, f"{node.name} shows {counts}, expected {expected}")
