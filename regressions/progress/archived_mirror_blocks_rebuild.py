"""Expected: a damaged tablet that has never used its reserve starts on a full disk, if it has nothing that an archive
lacks (S11, S17, B6). An earlier fix: the rebuild must first copy every entry of the mirror, archived ones included, and
those exceed the reserve.
"""

import contextlib
import signal
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet
from support.meetings import sync_through
from support.operations import build_large_task
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=96)
tablet, archive = volume.node, fleet.add_node("archive", is_archive=True)
board = tablet.create_board()
for index in range(100):
    tablet.commit_operations(build_large_task(board, f"t{index}", 20_000))
    tablet.commit_operations({"op": "delete", "board": board, "item": f"t{index}"})
sync_through(archive, tablet)
assert tablet.get_status()["unarchived_count"] == 0
tablet.kill(signal.SIGTERM)
print("reserve bytes:", Path(tablet.directory, "store", "reserve").stat().st_size)
damage_state_row(tablet)
if not IS_CONTROL:
    volume.fill_space()
is_started = False
with contextlib.suppress(ValueError):  # The node has exited without its ready line.
    is_started = bool(tablet.start())
check_condition(is_started, "the start failed: " + Path(tablet.directory + ".log").read_text().splitlines()[-1])
