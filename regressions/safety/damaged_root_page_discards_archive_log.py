"""Expected: a rebuild keeps every whole entry that is still readable, and one damaged file loses no acknowledged
transaction (S11, S12, O6).
0.4.0: the salvage reaches rows only through the root page of their table. One flipped byte in that page, which holds no
entry, discards every block of the archive's log.
"""

import signal

from support.api import find_items
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row, flip_byte, get_database_path
from support.fleet import Fleet
from support.operations import build_large_task

TASK_COUNT, BLOCKS_ROOT_OFFSET, INTERIOR_PAGE_TYPE = 100, 4096, 5

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = tablet.create_board()
for index in range(TASK_COUNT):
    tablet.commit_operations(build_large_task(board, f"task-{index}", 2000))
tablet.sync_with(archive)
assert tablet.get_status()["unarchived_count"] == 0
tablet.kill()
archive.kill(signal.SIGTERM)
assert get_database_path(archive).read_bytes()[BLOCKS_ROOT_OFFSET] == INTERIOR_PAGE_TYPE
if IS_CONTROL:
    damage_state_row(archive)
else:
    flip_byte(get_database_path(archive), BLOCKS_ROOT_OFFSET)
archive.start()
second_archive = fleet.add_node("second-archive", is_archive=True)
for _ in range(5):
    second_archive.sync_with(archive)
assert archive.get_status()["totals"]["damage_count"] > 0
results = [find_items(node, board) for node in (archive, second_archive)]
counts = [items if isinstance(items, str) else len(items) for items in results]
missing_counts = [node.get_status()["missing_count"] for node in (archive, second_archive)]
check_condition(
    counts == [TASK_COUNT] * 2,
    f"the rebuilt and an added archive show {counts} of {TASK_COUNT} tasks, and miss {missing_counts} transactions",
)
