"""Expected: a rebuild on a full disk loses no intact entry, at the latest once space is added (S12, S18). An earlier
fix: if the reserve is used up, a tablet deletes the damaged store, and exits because the new one does not fit. The last
copies of other devices' entries are lost, and its own acknowledged draw, which follows them, is never shown.
"""

import contextlib
import signal
from pathlib import Path

from support.api import find_count, find_items
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet
from support.operations import build_create, build_draw, build_random_text, build_supply
from support.volumes import Volume

TASK_COUNT = 20

fleet = Fleet()
volume = Volume(fleet, "tablet", 64)
tablet, author, archive = volume.node, fleet.add_node("author"), fleet.add_node("archive", is_archive=True)
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
author.sync_with(tablet, join=[board])
for index in range(TASK_COUNT):
    author.commit_operations(build_create(board, f"task-{index}", {"note": build_random_text(100_000, index)}))
tablet.sync_with(author)
author.kill()
tablet.commit_operations(build_draw(board, 3))
tablet.kill(signal.SIGTERM)
tablet.start()
volume.fill_space()
tablet.commit_operations(build_create(board, "last", {"note": build_random_text(20_000, -1)}))
assert tablet.get_status()["disk"]["is_full"], "the write has not released the reserve"
tablet.kill(signal.SIGTERM)
damage_state_row(tablet)
volume.fill_space(free_bytes=32 << 20 if IS_CONTROL else 0)
with contextlib.suppress(ValueError):  # The start may fail until space is added.
    tablet.start()
tablet.kill()
volume.free_space()
tablet.start()
log = Path(tablet.directory + ".log").read_text()
print(log)
assert "rebuilding" in log, "the damage has caused no rebuild"
for _ in range(3):
    tablet.sync_with(archive)
actual = len(find_items(archive, board)), find_count(archive, board, "hose")
expected = TASK_COUNT + 2, 37
check_condition(actual == expected, f"the archive's item count and hose count are {actual}, expected {expected}")
