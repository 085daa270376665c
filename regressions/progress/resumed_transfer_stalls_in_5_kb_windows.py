"""Expected: a cut state transfer continues at the next slot, also in windows of 5 kB (R4, R5, B2).
0.4.0: passes. Without the fix: if any later item has over 24 KiB of changes, 200 windows do not complete it.
"""

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_in_window
from support.operations import build_create, build_random_text, build_set, build_supply

WINDOW_BYTES, MAX_WINDOW_COUNT = 5_000, 200

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
board = dispatcher.create_board()
dispatcher.commit_operations(build_supply(board))
complete_meeting(dispatcher, archive)
tablet = add_holder(fleet, "tablet", archive, board)

# The net effect is about 100 kB. The overwritten notes make a state transfer smaller than the entries.
tasks = [build_create(board, f"task-{index}", {"note": build_random_text(300, index)}) for index in range(400)]
commit_each(dispatcher, tasks)
dispatcher.commit_operations(build_create(board, "watch", {"log": "all clear. " * (2_000 if IS_CONTROL else 3_000)}))
commit_each(dispatcher, [build_set(board, "hose", note="x" * 200)] * 4_000)
complete_meeting(dispatcher, archive)

expected = archive.read_items(board)
for _ in range(MAX_WINDOW_COUNT):
    sync_in_window(tablet, archive, WINDOW_BYTES)
    if (items := tablet.read_items(board)) == expected:
        break
fleet.close()
check_condition(
    items == expected, f"after {MAX_WINDOW_COUNT} windows the tablet has {len(items)} of {len(expected)} items"
)
