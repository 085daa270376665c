"""Expected: a node has at most half as many sessions as file descriptors, also if their handshakes overlap (X7).
0.4.0: it compares the count only before each handshake.
"""

import contextlib
import os
import resource
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet

DESCRIPTOR_LIMIT, TABLET_COUNT, EARLY_COUNT, LATE_COUNT = 128, 6, 60, 24

resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
tablets = [fleet.add_node(f"tablet-{index}") for index in range(TABLET_COUNT)]


def open_session(index):
    with contextlib.suppress(ApiError):
        tablets[index % TABLET_COUNT].sync_with(archive, live=True)


for index in range(EARLY_COUNT):
    open_session(index)
# The paused archive then accepts these connections together. The control opens one at a time.
os.kill(archive.process.pid, signal.SIGSTOP)
with ThreadPoolExecutor(1 if IS_CONTROL else LATE_COUNT) as executor:
    results = executor.map(open_session, range(LATE_COUNT))
    time.sleep(2)
    os.kill(archive.process.pid, signal.SIGCONT)
    list(results)
session_count = len(archive.get_status()["sessions"])
fleet.close()
check_condition(
    session_count == DESCRIPTOR_LIMIT // 2,
    f"the archive has {session_count} sessions with a limit of {DESCRIPTOR_LIMIT // 2}",
)
