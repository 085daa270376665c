"""Expected: once status no longer shows `disk.is_full`, a meeting can store a small transaction.
Without the fix: the reserve is allocated first, and then the updates that the board mirror has omitted do not fit.
"""

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join
from support.operations import build_draw, build_supply
from support.volumes import Volume, commit_until_full

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=128)
tablet, mate = volume.node, fleet.add_node("mate")
board, photo_board = mate.create_board(), tablet.create_board("photos")
mate.commit_operations(build_supply(board))
complete_join(tablet, mate, board)
if not IS_CONTROL:
    volume.fill_space()
    # No round frees enough for the reserve, and together they write more than the 6 MiB that it leaves free.
    for round_index in range(8):
        volume.shrink_filler(4 << 20)
        commit_until_full(tablet, photo_board, f"photo-{round_index}")
step_count = 0
while tablet.get_status()["disk"]["is_full"]:
    volume.shrink_filler(512 << 10)
    # After a commit, the node looks for space at once.
    tablet.commit_operations(build_supply(photo_board, f"hose-{step_count}"))
    step_count += 1
mate.commit_operations(build_draw(board, 3))
report = tablet.sync_with(mate, relay=False)
check_condition(report["complete"], f"the meeting ends with the error {report['error']!r}")
count = find_active_count(tablet, board)
check_condition(count == 37, f"the count is {count}, expected 37")
