"""Expected: on a full disk a write is refused only if it does not fit after the node has released its space (S16).
0.4.0: the temporary file of a mirror whose replacement a kill has interrupted keeps its space.
"""

import contextlib

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.operations import build_large_task
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=32)
tablet = volume.node
board = tablet.create_board()
tablet.kill()
volume.fill_space(free_bytes=8 << 20)
if not IS_CONTROL:
    for name in ("mirror.new", "board-mirror.new"):
        (volume.path / name).write_bytes(bytes(4 << 20))
tablet.start()
for index in range(12):
    with contextlib.suppress(ApiError):
        tablet.commit_operations(build_large_task(board, f"task-{index}", 100_000))
item_count, paths = len(tablet.read_items(board)), list(volume.path.glob("mirror.new"))
check_condition(item_count == 12 and not paths, f"{item_count} of 12 writes were accepted, and {paths} remain")
