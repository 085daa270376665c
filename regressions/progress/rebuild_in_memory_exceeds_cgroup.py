"""Expected: an archive without disk space for a rebuild refuses to start, and loses nothing, if its store exceeds the
limit of its cgroup (storage.md). Without the fix it builds that store in memory, for which the kernel would kill it.
Only the files of the cgroup are simulated. The control has a limit of 1 GiB instead of 8 MiB.
"""

import contextlib
import json
import signal
from pathlib import Path

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_large_task, build_supply
from support.volumes import Volume, mount_privately

fleet = Fleet()
volume = Volume(fleet, "archive", size_mib=96, is_archive=True)
archive, tablet = volume.node, fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
for index in range(80):
    tablet.commit_operations(build_large_task(board, f"task-{index}", 200_000))
complete_meeting(tablet, archive)
archive.kill(signal.SIGTERM)
volume.fill_space()
damage_state_row(archive)
mount_privately("tmpfs", "/sys/fs/cgroup", "tmpfs", 0, "")
Path("/sys/fs/cgroup/memory").mkdir()
for name in ("memory.max", "memory/memory.limit_in_bytes"):
    Path("/sys/fs/cgroup", name).write_text(f"{(1024 if IS_CONTROL else 8) << 20}\n")
has_started = False
with contextlib.suppress(json.JSONDecodeError):  # A refused start prints no addresses.
    has_started = archive.start() is not None
archive.kill()
volume.free_space()
count = find_active_count(archive.start(), board)
check_condition(has_started == IS_CONTROL and count == 40, f"has_started: {has_started}; the count is {count}")
