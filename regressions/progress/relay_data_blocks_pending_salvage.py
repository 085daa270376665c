"""Expected: the saved edits of a tablet that was rebuilt on a full disk reach the archive, since relay data yields to
them (B2, S12, S16). An earlier fix: the damaged store is copied only once all its unarchived entries fit, relay data
included. So the one small entry that the tablet's draw follows stays there, and complete meetings deliver neither draw.
"""

import contextlib
import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet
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
author.commit_operations(build_draw(board, 10))
author.sync_with(tablet, relay=False)
author.kill()
tablet.commit_operations(build_draw(board, 1))
tablet.kill(signal.SIGTERM)
damage_state_row(tablet)
volume.fill_space(free_bytes=48 << 20 if IS_CONTROL else 0)
with contextlib.suppress(ValueError):  # The node has exited without its ready line.
    tablet.start()
    for _ in range(3):
        print(tablet.sync_with(archive))
        tablet.send_request("POST", "/v1/compact")  # Runs the maintenance, which resumes the salvage.
print("missing:", archive.get_status()["missing"])
count = find_count(archive, board, "hose")
check_condition(count == 29, f"expected the count 29 on the archive after 3 meetings, got {count}")
