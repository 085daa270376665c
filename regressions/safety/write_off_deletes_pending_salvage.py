"""Expected: an intact whole copy of a written-off transaction is issued again, also if a rebuild on a full disk has
postponed its salvage (O10, S12, S18).
An earlier fix: the write-off makes the entry count as archived, so the damaged store is deleted with the last copy.
"""

import contextlib
import signal

from support.api import find_items
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet
from support.meetings import sync_through
from support.operations import build_create, build_draw, build_random_text, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=96)
tablet, archive = volume.node, fleet.add_node("archive", is_archive=True)
author, other = fleet.add_node("author"), fleet.add_node("other")
board, other_board = tablet.create_board(), other.create_board()
tablet.commit_operations(build_supply(board))
author.sync_with(tablet, join=[board])
for index in range(30):  # Relay data, which makes the store too large to fit twice.
    other.commit_operations(build_create(other_board, f"t{index}", {"note": build_random_text(200_000, index)}))
tablet.sync_with(other)
lost_id = author.commit_operations(build_draw(board, 10))
author.sync_with(tablet, relay=False)
author.kill()
tablet.commit_operations(build_draw(board, 1))
tablet.kill(signal.SIGTERM)
damage_state_row(tablet)
volume.fill_space(free_bytes=48 << 20 if IS_CONTROL else 0)
with contextlib.suppress(ValueError):  # The start may fail until space is added.
    print(tablet.start().sync_with(archive, relay=False))
print("missing:", archive.get_status()["missing"])
fleet.request_write_off(lost_id, archive)
if tablet.process:
    tablet.sync_with(archive, relay=False)
volume.free_space()
tablet.kill(signal.SIGTERM)
sync_through(archive, tablet.start())
counts = [find_items(node, board)["hose"]["counters"]["count"] for node in (archive, tablet)]
check_condition(counts == [29, 29], f"expected the count 29 on the archive and the tablet, got {counts}")
