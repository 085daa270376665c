"""Expected: on a full disk a restored tablet drops its relay data and accepts writes (S16, O2, B6).
Without the fix: a backup tool that restores zeros as holes leaves `store/reserve` with its length and no blocks.
The node has no space to drop anything, and refuses every write while it keeps its relay data.
"""

import shutil
import signal
import subprocess

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.operations import build_large_task
from support.volumes import Volume

COMMIT_COUNT = 100

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=100)
archive, author, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("author"), volume.node
other_board, board = author.create_board("other"), tablet.create_board("own")
for index in range(200):
    author.commit_operations(build_large_task(other_board, f"t{index}", 100_000))
author.sync_with(archive)
tablet.sync_with(archive)
tablet.kill(signal.SIGTERM)
backup = tablet.start().create_backup()
tablet.kill(signal.SIGTERM)
for path in volume.path.iterdir():
    shutil.rmtree(path) if path.is_dir() else path.unlink()
subprocess.run(["cp", "-aT", "--sparse=" + ("never" if IS_CONTROL else "always"), backup, volume.path], check=True)
tablet.start()
reserve = (volume.path / "store" / "reserve").stat()
volume.fill_space()
refused_count = 0
for index in range(COMMIT_COUNT):
    try:
        tablet.commit_operations(build_large_task(board, f"t{index}", 1_000))
    except ApiError as error:
        assert error.code == "storage_full", error
        refused_count += 1
check_condition(
    refused_count == 0,
    f"{refused_count} of {COMMIT_COUNT} commits of 1 kB got storage_full; relay_bytes is "
    f"{tablet.get_status()['relay_bytes']}; the reserve had {reserve.st_blocks} blocks for {reserve.st_size} B",
)
